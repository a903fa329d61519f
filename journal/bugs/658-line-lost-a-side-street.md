# 658. A line lost its way into a side street and back

**Status:** fixed

**Found by:** the independent test of rides

**How it showed.** A route that called at the end of a street of 200 m took 82 s for 143, with `off_map_m` 0.

**Cause.** The street's one point was cheaper to pass over as a poor fix than to visit.

**Fix.** While five points in a row lie within 3 m of roads, the line is taken for a routing engine's. Its points then weigh more, and none is passed over from more than 80 m.

**Cost.** Porto's raw taxi traces, given as lines, differ from the same traces as rides by 4.1% of their metres, against 3.4%.

**What failed.** Trusting each point within 3 m by itself made that 6.2%, as a receiver's wild fixes often lie on some road.

**Lines from another map.** A point within 20 m of a road is also meant if the line goes there and back by exactly the same way. Raising the 3 m to 10 instead doubled how far raw traces differ.

**Test.** `tests/rides/test_planning.py`
