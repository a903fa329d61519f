# 502. A route that is jammed as a whole on a few days is too slow on all

**Status:** fixed

**Since 0.6.0.** A device marks its stops as a `jam` if they fall on the same days as its other roads', and a route then adds them
together ([the sketch](../sketch.md)). The test below passes. Roads that no one device knows together still count as lights.

**Found by:** the independent test of the clients

**How it showed.** Twenty roads of 45 s each took three times as long on one day a week. The trip said 1,316 s (1,091 to 1,759), with no label.
The real median was 919 s, and no real trip lay in the interval. 0.5.0 does the same.

**Cause.** Each leg publishes the jammed days as stops, and a route takes its legs' stops to be independent. No answer says on which
days a road was slow, since that would tell when its rider drove.

**Fix.** None.

**Cost.** None.

**What failed.** Two rules were tried in the model alone, on 100 routes a case.

An interval that also spans legs that all stop together covered 90 to 100% of these trips. But the time stayed wrong, and the intervals of routes
over lights covered 99 to 100%, against 79 to 90%.

Taking a run of legs with the same share of stops for one jam cut the error from 43 to 1%, with 20 trips. But that needs every leg to be slowed
alike. With jams of 1.5 to 3.5 times, runs of eight took it from 29 to 23%, and runs of 14 to 28%. With 12 trips it stayed at 39% or more. And runs of eight raised
the error of a box's route over lights from 3 to 10%.

**Test.** Expected to fail: `tests/known/test_stops_of_a_route.py::test_a_route_that_is_jammed_one_day_a_week_takes_its_usual_time`.
