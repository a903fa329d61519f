# 244. Trips from a clock that was ahead turn an answer back when their dates come

**Status:** open

**Found by:** the independent test of the model's later fixes

**How it showed.** After eight days with the clock 28 days ahead, a road went from 60 to 100 s. It said 99 s after
9 trips, 72 s after 18, and was right again after 27. Release 0.5.0 is wrong too.

**Cause.** A context is learned again when such dates come, in case the clock had been behind. Nothing records that
they were found false.

**Fix.** None yet. The store would have to keep a corrected date with each such trip, once later trips show that
the days really passed.

**Cost.** None.

**What failed.** No fix has been tried.

**Test.** `tests/store/test_known_limits.py::test_trips_from_a_clock_that_was_ahead_do_not_come_back`. It is
expected to fail.
