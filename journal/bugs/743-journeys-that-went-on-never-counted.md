# 743. After a join, journeys that were timed on only its first part never counted

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** 24 trips on nine tenths of a joined road gave `unknown`.

**Cause.** The fix of 645 made a named journey wait for its further leg for ever.

**Fix.** The wait ends once the road gets a leg from another hour. Measuring that showed another fault: in dense traffic one stray leg shifted every later pair, so each call had the road learned again, which took 1.4 s with 20,000 rows. Legs that follow each other exactly are now linked first, and all in driving order. A road with over 2,000 rows is learned again only once 1 in 256 has changed.

**Cost.** The last hour's journeys of that kind still wait.

**Test.** `tests/store/test_joined_roads.py::test_journeys_whose_further_leg_never_comes_count_once_later_ones_have`, and the test after it.
