# 3601. A hole beside a road that the map lacks was left out

**Status:** fixed

**Found by:** an independent tester, who gave no script

**How it showed.** A route of 7,932 s was given 1,562 s, with a label.

**Cause.** The fix of [bug 3161](3161-route-with-a-hole.md) measured only between neighbours, and skipped any pair with an unknown road, which has no place.

**Fix.** The distance is measured from each known road to the next known one, less the length that is guessed for any unknown roads between them.

**Cost.** Such a route gets a longer time and an `off_map_m`. It had its label already. An unknown road that is longer than the route's median one also adds to `off_map_m`. One at either end of a route still counts as the median road.

**What failed.** Nothing.

**Test.** `test_so_is_one_beside_a_road_that_the_map_lacks` in `tests/rides/test_planning.py`.
