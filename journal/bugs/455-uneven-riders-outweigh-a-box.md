# 455. Two riders of three uneven trips doubled a road's time

**Status:** fixed

**Found by:** the independent test of the latest fixes

**How it showed.** A box with 120 trips and a rider with three agreed on 40 s. Two vans each had trips of about 45, 140 and 330 s.
The consensus was 84 s, with no label. No release has this.

**Cause.** The fix of bug 383 left the rider out as one who met only green, though the box bore it out.

**Fix.** That rule holds only where every expert has a `count` of 3.

**Cost.** None on the routes of bug 383, with four or 20 riders (seed 951).

**What failed.** Taking the rule out altogether made the route of 20 riders 43% too quick, in place of 25%.

**Test.** `tests/model/test_routes.py::test_two_riders_of_few_uneven_trips_do_not_outweigh_two_who_agree`.
