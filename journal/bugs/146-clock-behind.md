# 146. A boot with the date behind brought back a road's old time

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** With the clock 45 days behind, a road that had gone from 60 to 100 s said 58 s.

**Cause.** The fix of bug 20 took every trip after today for one from a clock that had been ahead, and learned
them all as today's.

**Fix.** Trips that go on from today with no gap of 30 days are left alone.

**Cost.** A context with no trips in the 30 days after the wrong date is still learned again, until the clock
is right.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_a_clock_that_is_behind_does_not_make_real_trips_misdated`.
Its script passes on an installed build.
