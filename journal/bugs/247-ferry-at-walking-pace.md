# 247. A ferry's waits at walking pace are taken for walks

**Status:** open

**Found by:** the check of the fix of bug 241

**How it showed.** `bench.model.trip coverage` gives its riders' models no map, so none of its trips is taken for a
walk. Its ferry is 1,680 m long and waits 10 to 30 minutes, which is walking pace. Given the map (seed 911), the
interval covers 56 to 74% over one such ferry with up to 12 trips a rider, and 0 to 72% over 20. With 40 trips it
covers 74 to 76% and 51 to 65%. Before the fix of bug 241, a sole rider's six trips covered 62% and 33%.

**Cause.** A few such waits are the same trips as those of a rider who sometimes walks the road (18).

**Fix.** None yet. It would take a map or a trip that says which is which.

**Cost.** None.

**What failed.** Flagging a lone such trip as `long_wait` added 25 minutes to the route of anyone who had once
walked it (241).

**Test.** `tests/known/test_model_limits.py::test_a_ferry_whose_waits_are_at_walking_pace_shows`. It is expected to
fail.
