# 1800. A day that began to differ was missed for up to ten weeks

**Status:** fixed

**Found by:** [the second test of files and dates](../second-test-of-files.md)

**How it showed.** A market opened on Wednesdays, on a road with 20 weeks of history. A lone rider's device said 60 s for 150, with no label, on the first ten market days.

**Cause.** Days were compared over the whole history, so the new Wednesdays had to outnumber the old.

**Fix.** The last eight weeks and the last four are also compared by themselves. A group that is found there counts only if the road has seldom had such times before.

**Cost.** No error or label moves in `rush-hour` or Aarhus. The first four market days are still wrong, and five to seven where the day is only a third slower.

**What failed.** Without the look at earlier times, 8 of 300 roads with a light were parted for nothing, where the test allows 6.

**Test.** `tests/model/test_weekdays.py::test_a_day_that_begins_to_differ_shows_however_long_the_roads_history`
