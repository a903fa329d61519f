# 3564. A rest that is written as two rows was stored as travel time

**Status:** fixed

**Found by:** an independent tester, with `enrol/rest_in_two_rows`

**How it showed.** The timetable had one row to arrive at a stop and one to leave it 10 minutes later. A bus that does not rest there was predicted late.

**Cause.** A rest was read only from one row's two times.

**Fix.** Rows of one stop that follow each other are one call, from the first arrival to the last departure. A hop of up to 100 m that is due to take over 2 minutes is a rest too, as between two bays.

**Cost.** A true loop from a stop to itself with no call on the way is taken for a rest, and is not timed. With no shape, so is a long way round between two stops that face each other.

**What failed.** Nothing.

**Test.** `test_a_rest_may_be_written_as_two_rows_of_its_stop` and the next, in `tests/transit/test_timing.py`.
