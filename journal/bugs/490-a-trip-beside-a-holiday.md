# 490. A first trip on the day beside a newly learned holiday lost its answers

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** With one leg's expert frozen, all ten legs got the map's time, in 6 of 6 starts. It came with the fix of 487.

**Cause.** The trip was planned again if the day before or after had changed, though no leg reached it, and no time was left.

**Fix.** Only the dates that its legs blend in are compared, and a second plan keeps the replies that it still wants. Now 0 of 6 fail.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_trip_that_learns_of_the_next_day_s_holiday_asks_nothing_twice`.
