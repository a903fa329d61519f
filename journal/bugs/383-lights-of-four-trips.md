# 383. Routes over lights known from four trips were quicker than in 0.5.0

**Status:** partly fixed

**Found by:** the project's own benchmark

**How it showed.** Over 20 lights that are red 2 times in 3, known to four riders of four trips, the time was 56% too low,
against 30% in 0.5.0 (seed 951).

**Cause.** Four trips show no stops, only a wide interval. The fix of bug 186 let no interval lift a leg's mean by over 10%. And
since the fix of bug 245, riders who met both red and green were too unsure to keep one who met only green out of the consensus.

**Fix.** On a leg with too few trips to show stops, the limit grows with the square of its spread. The most confident
is left out of the consensus if every expert has a `count` of 3 (455) and two others are far slower. Whether it is disputed is judged as before.
That route is now 30% too low again.

**Cost.** With Aarhus's last week left out altogether, and each other week held out in turn, errors change by under 0.01 points.
In the last week, ten legs went from 11.546 to 11.549%.

**What is left.** With 20 such riders the time is 26% too low, against 66% before and 5% in 0.5.0. That is where all of their
roads have such lights. Where four in five have none, both releases are 34% too low. Bug 80 has the rest.

**What failed.** Letting the unsure riders also vote closed that gap, but raised disputes on a first day from 18 to 28%.

**Test.** `tests/model/test_routes.py`: `test_a_few_trips_on_green_and_red_add_more_than_their_middle_to_a_route` and the one
after it.
