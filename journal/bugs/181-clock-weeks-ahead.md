# 181. Trips from a clock that was weeks ahead hid a change

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** After eight days with the clock 28 days ahead, a road went from 60 to 100 s. Twelve trips
later it still said 56.5.

**Cause.** The fix of bug 146 left alone any trips in the next 30 days. They passed for the latest, so the real
ones were dropped as outdated.

**Fix.** The gap in the trips that spans today shows a leap of the clock if it is over 7 days and twice any
other gap, or over 30 days.

**Cost.** A clock that is set back into a rider's longest break has that context learned again, until the clock
is right. Trips from a clock that was ahead by less than such a gap still pass for the latest until their dates
come.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_trips_from_a_clock_that_was_weeks_ahead_are_misdated`. Its script
passes on an installed build.
