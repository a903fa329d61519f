# 247. A ferry's waits at walking pace are taken for walks

**Status:** limit

**Since 0.6.0.** The waits are published if the rider gives a `mode`, or the map marks the `ferry` (`tests/model/test_told.py`).
With neither, they are the observations of a walker.

**Found by:** the check of the fix of bug 241

**How it showed.** `bench.model.trip coverage` gave its riders' models no map, so none of its trips was taken for a
walk. Its ferry is 1,680 m long and waits 10 to 30 minutes, which is walking pace. Given the map (seed 911), the
interval covers 56 to 74% over one such ferry with up to 12 trips a rider, and 0 to 72% over 20. With 40 trips it
covers 74 to 76% and 51 to 65%. Before the fix of bug 241, a sole rider's six trips covered 62% and 33%.

**Cause.** A few such waits are the same trips as those of a rider who sometimes walks the road (18).

**Fix.** The device cannot tell them apart, so the route allows for it. Where a leg shows long waits at walking pace, others
like them were probably withheld, and its interval is widened, the more so the fewer its trips. A short road that nobody
offers allows for a red light. The benchmark gives its models the map.

With four riders of eight trips, one ferry is covered 76 to 78% against 61% before, and 20 are covered 83 to 90% against 8%.
With 40 trips each, 20 ferries are covered 71 to 79% against 51 to 56%. The fix of bug 381 takes fewer waits for walks, so
from six trips on a ferry shows at least as often as in 0.5.0. Bug 80 has what is left.

**Cost.** A road whose long waits at walking pace were all published gets a wider interval than it needs. Twenty crossings
are covered up to 97%.

**What failed.** Flagging a lone such trip as `long_wait` added 25 minutes to the route of anyone who had once
walked it (241). Where no expert shows a wait, nothing is left to go by. Four drives and two waits of 1,100 and 1,400 s
are the very observations of a rider who walked twice, at 5.5 and 4.3 km/h. A limit on the spread that published the one
would publish the other.

**Test.** `tests/model/test_routes.py::test_a_route_allows_for_waits_that_riders_took_for_walks`.
`tests/known/test_model_limits.py::test_a_ferry_whose_waits_are_at_walking_pace_shows` is expected to fail.

A second reader found that the expected failure asks for no less than before.
