# 648. A moved junction gave a road its neighbour's time

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** 159 s for 62.

**Cause.** Only the ratio of two shares was kept, so a sliver of the neighbour passed for the whole road.

**Fix.** Both are kept, and the sliver is added to the leg that follows it. Times that were mostly spent on other roads count alone only if they cover two thirds of this one.

**Cost.** None.

**Test.** `tests/store/test_joined_roads.py::test_a_road_that_takes_over_part_of_its_neighbour_gets_only_that_part`
