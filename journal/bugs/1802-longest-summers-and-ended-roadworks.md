# 1802. A lull lapsed as the longest summers ended, and ended roadworks were labelled

**Status:** fixed

**Found by:** [the second test of files and dates](../second-test-of-files.md)

**How it showed.** After 13 quiet weeks, 20% of the next ten days' answers were wrong with no label, and after 14 weeks 48%. And when roadworks of three to six weeks had ended,
42 to 46% of the next five weeks' answers were `disputed`, though they were right.

**Cause.** A lull lasted 13 weeks, which left no time to see a summer of that length end. And the usual time was that of the last 25 days, which long roadworks fill.

**Fix.** A lull lasts up to 15 weeks. It is labelled only if the road is also quicker than on most of its earlier days.

**Cost.** A lasting drop has a wide interval for two weeks more. A device that has seen more quiet days than usual ones only widens its interval in the next holidays.

**Test.** `tests/model/test_odd_weeks.py::test_nor_any_after_the_longest_summers` and `test_the_end_of_long_roadworks_gets_no_label`.
