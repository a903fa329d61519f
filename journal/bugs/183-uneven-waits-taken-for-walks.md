# 183. A crossing with very uneven waits was dropped as walks

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** Where a car waits 5 to 30 minutes on a 500 m road, 18 to 31% of such roads were `unknown`.

**Cause.** All trips were dropped if the quickest few looked like walks.

**Fix.** Those must be at least half of the trips, unless the rest look like walks too, or wait under 2 minutes
longer (240).

**Cost.** In 0.5 to 2% of such roads, half of the trips happen to be steady and at walking pace. That is bug
18's case.

**What failed.** Publishing every road whose median is under 2.5 km/h halved that, but let through 21% of riders
with three walks at 2.7 km/h, against 12%.

**Test.** `tests/model/test_inputs.py::test_the_shortest_of_many_uneven_waits_are_not_walks`. Its script passes
on an installed build.
