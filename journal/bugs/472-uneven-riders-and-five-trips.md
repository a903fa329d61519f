# 472. Two riders of three uneven trips still double a road's time, if no expert has six trips

**Status:** fixed

**Since 0.6.0.** A pooled time that lies far from both of two groups is `disputed`, so the test below passes. An app can also mark a van's leg `paused`,
and it then does not count (`tests/model/test_told.py`). Vans that do not are the limit of bug 500.

**Found by:** the independent test of the last fixes

**How it showed.** A box with five trips and a rider with three agreed on 40 s. Two vans each had trips of about 45, 140 and 330 s.
The consensus and a trip said 84 s, with no label. 0.5.0 says 121 s, but labels it `disputed`.

**Cause.** Three to five trips all publish a `count` of 3. So the fix of 455 does not apply, and the rider is left out as
one who met only green (383), though the box bears it out.

**Fix.** The four answers are those that a light gives, so nothing tells whether the reply or its consensus is right. The reply is now `disputed`
where that rule has moved the consensus far from two experts who agree. [pool](../pool.md) has the limits. And the most confident is taken back
if one of the two who had it left out is then outvoted. One absurd answer had moved a consensus from 40 to 63 s that way.

A sweep had 13 kinds of road, 2 to 20 riders, 3 to 12 trips each, and five kinds of history on their other roads, with 150 roads
in each case (seed 4). Wrong means that the consensus is off the true median by a factor of 1.5, with no label.

| Share of roads | 0.5.0 | Before | Now |
| --- | --- | --- | --- |
| Wrong, with two cars and two vans of three trips, by their other roads | 0 to 9% | 0 to 18% | 0 to 1% |
| Wrong, in the whole sweep | 8.65% | 8.99% | 8.74% |
| Disputed, in the whole sweep | 3.66% | 2.70% | 2.95% |

`bench.model.consensus` prints the same for `rush-hour` and `dense` (seed 52).

**Cost.** More labels at lights, where the consensus lies between green and red. At most, with four riders of four trips on their first day,
24% of roads are disputed, against 3% before and 8% in 0.5.0. Wrong ones fall there from 42 to 21%, against 37% in 0.5.0. Bug 504 narrows the label.

**What is left.** The labelled time is still doubled. And where most of the cars' other roads have lights, the cars are too unsure for a label. With
four trips, 11% of such roads are then wrong, against 17% before and in 0.5.0.

**What failed.** Keeping a rider whom another bears out gives the right time here. But a route over lights, known to four riders of four trips,
was then 53% too quick, against 44% before and 40% in 0.5.0 (seed 1). Labelling only by 0.5.0's limit left 9% of these roads wrong on a first day (seed 2).

**Test.** `tests/model/test_few_uneven_trips.py`: `test_two_uneven_riders_do_not_outweigh_two_of_few_trips_who_agree` and those after it.
What is left is an expected failure there. The finder's script passes on an installed build.
