# 472. Two riders of three uneven trips still double a road's time, if no expert has six trips

**Status:** open

**Found by:** the independent test of the last fixes

**How it showed.** A box with five trips and a rider with three agreed on 40 s. Two vans each had trips of about 45, 140 and 330 s.
The consensus and a trip said 84 s, with no label. 0.5.0 says 121 s, but labels it `disputed`.

**Cause.** Three to five trips all publish a `count` of 3. So the fix of 455 does not apply, and the rider is left out as
one who met only green (383), though the box bears it out.

**Fix.** None yet.

**Test.** Expected to fail: `tests/model/test_few_uneven_trips.py::test_two_uneven_riders_do_not_outweigh_two_of_few_trips_who_agree`.
