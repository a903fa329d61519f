# 3564. A rest that is written as two rows was stored as travel time

**Status:** fixed

**Found by:** an independent tester, with `enrol/rest_in_two_rows`

**How it showed.** The timetable had one row to arrive at a stop and one to leave it 10 minutes later. A bus that does not rest there was predicted late.

**Cause.** A rest was read only from one row's two times.

**Fix.** Rows of one stop that follow each other are one call, from the first arrival to the last departure.

**Cost.** A true loop from a stop to itself with no call on the way is taken for a rest, and is not timed. A wait between two stops with different ids is still a hop.

**What failed.** Nothing.

**Test.** `test_a_rest_may_be_written_as_two_rows_of_its_stop` in `tests/transit/test_timing.py`.
