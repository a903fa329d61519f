# 186. Routes of ten legs in Aarhus erred more than in 0.5.0

**Status:** limit

**Since 0.6.0.** Routes of 2, 5 and 10 legs now err by 15.08, 12.07 and 11.62%, against the test's 15.13, 12.17 and 11.51% for
0.5.0. The rest comes of a real jam that did not recur in the held-out week, which no model can know.

**Found by:** the project's own benchmark

**How it showed.** With the last week held out, their error rose from 11.728 to 11.805%. It rose with each other
week held out too, by 0.05 points on average.

**Cause.** The model is the same, and two changes to routes share it. Bug 19's fix faded toward an hour of
stopped trips in seconds, where other hours blend by ratios: a quarter of the way from 1,840 to 100 s it gave 1,563.
It also took out a dip that had been hiding a surplus, since a wide leg got an allowance for rare delays that
its interval already showed. And bug 26's fix keeps a long wait out of the median, which is right, but on two
routes the real trip met it. Three of the 781 routes made the whole difference.

**Fix.** The fade goes by ratios. Delays lift an answered leg's mean at most 10% above its median, which is what
`rush-hour` shows at any width (seeds 701 and 702).

Routes of 2, 5 and 10 legs now err by 15.103, 12.232 and 11.752%, against 15.107, 12.282 and 11.728%. Over all
four weeks they differ from 0.5.0's by -0.017, -0.033 and -0.007 points, with standard errors of 0.009, 0.016
and 0.028.

**Cost.** Routes in `rush-hour` are up to 0.2% quicker, with the same error.

**What failed.** Ten legs in the last week are still 0.024 points worse. Dropping the allowance for rare delays
gives 11.42%, but `rush-hour` needs it, also for sole experts (seeds 705 to 710), so that would be fitting to
Aarhus. Making the fade's median exact gave 11.748%, and 15.115% for two legs. Giving each leg its own unseen
stops changed nothing. Asking three long waits of a ferry gave 11.728%, at the price that bug 81 gives.

Those figures are of models with no map. With one, as nodes have, routes of 2, 5 and 10 legs err by 15.017, 12.059 and
11.597%, against 15.127, 12.165 and 11.512% in 0.5.0. The gap for ten legs has a standard error of 0.13 points. With
the other three weeks held out it is -0.10, -0.11 and +0.06. One road makes all of it: 0.5.0 withheld an evening's
answer of 703 s there as walks, and the jam did not come again. Without the 32 routes over that road, ten legs err 0.11
points less than in 0.5.0. To withhold it again would be fitting to one road, and would undo part of bug 18's fix.

The change that cost it is that walks are judged by trips and not by rounded figures. That answer rests on four trips of 361, 654, 660 and
761 s over 1,492 m. Their median is 8.2 km/h, which is no walk, but 703 s is 7.6 km/h. Since the fix of bug 381, the three errors are
15.025, 12.074 and 11.549%. Without that one answer, ten legs would err by 11.388%.

**Test.** `tests/model/test_routes.py`: `test_a_leg_moves_by_ratios_toward_an_hour_whose_trips_all_stopped` and
`test_delays_that_widen_a_legs_interval_are_not_added_to_a_route_again`. The rest is expected to fail in
`tests/known/test_model_limits.py`. The data is not in the repository, so that runs only if `HIVEWISE_AARHUS` names its folder.

A second reader measured 0.5.0 with a map again, and found the test's three limits to be its errors, rounded up.
