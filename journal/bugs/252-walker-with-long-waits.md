# 252. Walks are published if the walker's waits average over 2 minutes

**Status:** fixed

**Found by:** the independent test of the last store and model fixes

**How it showed.** A rider only walked 30 roads of 80 m, and waited 100 to 180 s 6 times in 10. Others were told
about 180 s, with no label, on 19 of them. With 0.5.0 it was none.

**Cause.** Since the fixes of bugs 183 and 240, steady trips that are under half of all are not taken for walks if
the rest take over 2 minutes longer on average (`are_few` in `model/walks.py`).

**Fix.** The rest must take over 5 minutes longer. Of 520 kinds of walker on roads of 30 to 500 m, with 100 roads
each, 19.3% are published, against 30.0% before and 20.3% in 0.5.0. Of cars with uneven waits, 93.2% are published,
against 93.7% and 92.0%. Bug 183's waits of 5 to 30 minutes stay at 98.8%.

**Cost.** Cars that always wait 1 to 10 minutes are published on 86.6% of roads, against 91.0% before and 85.7% in
0.5.0. A walker with at most one trip free of waits is published more often than in 0.5.0: with 12 trips on 80 m, 8 in
10 of them waiting, 27 to 32% against 9%. One trip is too few to look steady.

**What failed.** Asking for a clear gap above the steady trips, or for one walker's spread, withheld as many walkers.
But it cut bug 183's case to 94.8 to 95.9%.

**Test.** `tests/model/test_inputs.py::test_a_walker_who_waits_at_the_lights_is_not_published`.

A second reader found the moved test stricter than before, and that its old form passes too.
