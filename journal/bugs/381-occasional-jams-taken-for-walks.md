# 381. A driver's occasional jams were taken for walks more often than in 0.5.0

**Status:** limit

**Since 0.6.0.** With a `mode`, the jams are published (`tests/model/test_told.py`). With none, they are the observations of a
rider who walked twice: 0.5.0 showed 37% of such jams against 24%, but published 33% of such walks against 7%.

**Found by:** the independent test of the model's fixes, third pass

**How it showed.** Of 200 roads, 133 showed their stops, against 174 in 0.5.0. Routes came to 0.87 of the truth, against 0.93.

**Cause.** The fix of bug 18 let any group of under six walks have a spread of 0.32. 0.5.0 allowed that only to a rider
with no drives. Beside drives, its limit was about 0.21.

**Fix.** Beside drives, the limit is 0.21. With 20 drives and 5 jams of spread 0.35, 153 of 200 roads show their stops,
against 89 before and 156 in 0.5.0. Routes over ferries gain too (80).

**Cost.** Of drivers who walk 2 or 4 trips in 10 at an uneven pace (0.15), 6 to 16% publish the walks, with 6 to 40 trips. It was
2 to 8% before, and 2 to 14% in 0.5.0.

**What is left.** With four trips, such jams move the answer on 24% of roads, against 18% before and 37% in 0.5.0, which did
not look for walks among so few. It therefore published the walks of 33% of riders who walk as often, against 7% now (109).
Steady waits of 100 to 180 s that meet 3 trips in 10 also show less: on 44% of roads with six trips, against 52%.

**What failed.** A limit of 0.226 left up to 11 points fewer roads with stops than in 0.5.0, with 40 trips.

**Test.** `tests/model/test_inputs.py::test_a_drivers_few_uneven_jams_are_seldom_taken_for_walks`. What is left is expected to fail in
`tests/known/test_model_limits.py::test_two_jams_in_four_trips_count_as_they_did_in_0_5_0`. The finder's script was lost, so the figures are of a case rebuilt from its description.
