# 3565. A frozen tracker was stored as a long wait and a dash

**Status:** fixed

**Found by:** an independent tester, with `enrol/frozen_tracker_is_stored`

**How it showed.** In a feed with undated positions, each tracker froze for 7 minutes while its bus drove on. The hops that it passed were timed wrongly.

**Cause.** A place that is repeated for over 400 s counts as a wait unless the vehicle then leaps ahead. But only a move at over 40 m/s counted as a leap.

**Fix.** After such a wait, the chain ends if the move takes the timetable over a minute more than twice as long.

**Cost.** A true wait is not timed if the vehicle leaves it that fast.

**What failed.** Nothing.

**Test.** `test_an_undated_tracker_that_freezes_times_nothing_wrongly` in `tests/transit/test_timing.py`.
