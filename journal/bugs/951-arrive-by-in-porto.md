# 951. `arrive_by` was on time for only 79% of Porto's trips

**Status:** fixed

**Found by:** the project's own benchmark

**How it showed.** It is meant for 9 days in 10. The 80% interval held 67% of those trips, and 73% of their timed legs.

**Cause.** Three quarters of each trip is guessed from the map, whose rush is from 07:00 to 09:00. Porto's is later: 98% of trips in hour 7 were on time, and 56% in hour 9. And [a taxi's meter runs while it stands](../matching.md#why-79-of-portos-whole-trips-are-on-time).

**Fix.** The reach of `high_s` also has the guessed legs' whole time, in quadrature, times the root of their share of the route. A leg alone gets nothing, and nor do bikes and walkers. [recency.md](../recency.md#what-all-the-changes-to-the-model-cost) has the figures.

**Cost.** A wholly guessed route has a `high_s` of about twice its time. Counting only time on the road, about 96% are on time, which is too careful. The one constant was fitted on all of these trips, so none is held out for it.
That data has one morning only. On Aarhus, which the constant never saw, each of two weeks was held out from a model of the days before. Routes of 2 to 10 known legs were on time for 94 to 95% in one and 92% in the other, and wholly guessed ones for 97% or more. In the rush hours alone, known routes had 91 to 93% and 85 to 87%.

**What failed.** Taking guessed legs to err almost wholly together gave 81%. Widening each guess from 0.34 to 0.42 gave 86%, and raised the error. In the model alone, from 77.5%: an allowance only in the hours beside a rush gave 81%, and a minute for each trip 86%.
Without the root, a route that was three fifths known got too wide.

**Test.** `tests/model/test_known_truth.py`, and `tests/known/test_model_limits.py` if `HIVEWISE_PORTO` names the data's folder.
