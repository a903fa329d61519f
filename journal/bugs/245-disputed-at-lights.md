# 245. Honest answers are often disputed on roads with a light

**Status:** limit

**Since 0.6.0.** Twelve riders of four trips are now disputed on at most 1% of such roads, and the test below passes where the map
marks the `signal` (`tests/model/test_large_pools.py`). With no mark, and no rider who met both red and green, the answers are
those of a liar.

**Found by:** the independent test of the model's later fixes

**How it showed.** Half of all trips waited 70 to 110 s. With 12 riders of four trips, 24 of 200 roads were
`disputed`, and 20 in 0.5.0. Without the network it is 13, 2, 6.5 and 7.5% with 4, 6, 8 and 12 trips, in both
releases.

**Cause.** There were three. Luck excused only a rider of under 12 trips against an expert of 12 or more, so two who
showed the same light, 2 and 5 times in 8, contradicted each other. A third expert who had met both red and green
was not heard. And an expert's error was capped at 0.3 even when it contradicted another.

**Fix.** Any two shares of the same stops are compared by their chance, given both counts. Two riders of few trips
agree if a third's stops explain both. An accuser's error counts in full.

With 12 riders on 1,000 such roads (seed 7), the disputed share is:

| Trips a rider | 4 | 6 | 8 | 12 |
| --- | --- | --- | --- | --- |
| Before | 0% | 4.8% | 5.8% | 2.5% |
| Now | 0% | 2.4% | 0.3% | 0% |
| Before, on the riders' first day | 14.8% | 5.1% | 3.4% | 0.3% |
| Now, on their first day | 14.8% | 2.9% | 1.0% | 0% |

**Cost.** A false share of stops by an expert of few trips is disputed less often. In `rush-hour`, lies of 1.5, 2 and 3
times are caught as before: 39, 91 and 99.3% (seed 52).

**What failed.** What is left is mostly riders who each met one kind of trip, and show no stops. They publish what a
cyclist and three cars would, which must be disputed. No rule on the four answers can tell those apart.

**Test.** `tests/model/test_consensus.py`: `test_riders_who_met_one_light_more_or_less_often_are_seldom_disputed` and
the two after it. `tests/known/test_model_limits.py::test_riders_who_met_a_light_by_turns_are_not_disputed` is
expected to fail.
