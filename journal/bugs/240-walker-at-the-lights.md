# 240. Walks were published if the walker mostly waited to cross

**Status:** fixed

**Found by:** the independent test of the model's later fixes

**How it showed.** A rider only walked 30 roads of 80 m, and waited at the lights 6 times in 10. Others were told
about 110 s on 17 of them.

**Cause.** The fix of bug 183 wanted the steady trips to be half of all, however short the waits of the rest.

**Fix.** It wants that only where the rest wait over 2 minutes longer.

**Cost.** As in 0.5.0, a short road on which every car waits an uneven 20 to 120 s is taken for walks in about 1
case in 5. Also as in 0.5.0, a walker with only six trips or very uneven waits is often published on roads under
200 m. With six trips on 30 m, 8 in 10 of them waiting, it is 77% of walkers, against 52% in 0.5.0.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_a_walker_who_waits_at_the_lights_is_not_published`. Its script passes
on an installed build.
