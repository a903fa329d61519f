# 383. Routes over lights known from four trips were quicker than in 0.5.0

**Status:** fixed

**Found by:** the project's own benchmark

**How it showed.** Over 20 lights that are red 2 times in 3, known to four riders of four trips, the time was 56% too low,
against 30% in 0.5.0 (seed 951).

**Cause.** Four trips show no stops, only a wide interval. The fix of bug 186 let no interval lift a leg's mean by over 10%. And
since the fix of bug 245, riders who met both red and green were too unsure to keep one who met only green out of the consensus.

**Fix.** On a leg with too few trips to show stops, the limit grows with the square of its spread. The most confident
is left out of the consensus if every expert has a `count` of 3 (455) and two others are far slower. Bug 472 says when it is disputed.
That route is now 30% too low again.

Among 20 riders, a second expert had often met only green, and stayed in. So where no expert is sure, the rule now holds for each of them. Bug 503 limits it by age.
With 20 riders of four trips, all of whose roads have such lights, the time is off by:

| Seed | 2 | 4 |
| --- | --- | --- |
| 0.5.0 | -6% | -14% |
| With the rule for the most confident alone | -28% | -31% |
| Now | +5% | -6% |

**Cost.** With Aarhus's last week left out altogether, and each other week held out in turn, errors change by under 0.01 points.
In the last week, ten legs went from 11.546 to 11.549%.

With those 20 riders, one road's interval covers 59% of trips, against 64% before and 55% in 0.5.0 (seed 4). In the sweep of bug 472,
no route's error rose by more than a point.

Such routes can still be far too quick, as in 0.5.0: by 70% where the lights are red 1 time in 3. Bug 80 has the cause.

**What failed.** Letting the unsure riders also vote closed that gap, but raised disputes on a first day from 18 to 28%. Pooling their
seconds in place of their log times helped routes further, but made up to 8 points more single roads wrong.

**Test.** `tests/model/test_routes.py`: `test_a_few_trips_on_green_and_red_add_more_than_their_middle_to_a_route` and the one
after it. `tests/model/test_few_uneven_trips.py::test_unsure_riders_who_met_only_green_are_left_out_in_any_order`.
