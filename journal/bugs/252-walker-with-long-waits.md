# 252. Walks are published if the walker's waits average over 2 minutes

**Status:** open

**Found by:** the independent test of the last store and model fixes

**How it showed.** A rider only walked 30 roads of 80 m, and waited 100 to 180 s 6 times in 10. Others were told
about 180 s, with no label, on 19 of them. With 0.5.0 it was none.

**Cause.** Since the fixes of bugs 183 and 240, steady trips that are under half of all are not taken for walks if
the rest take over 2 minutes longer on average (`are_few` in `model/walks.py`).

**Fix.** No fix was tried.

**Test.** `tests/known/test_model_limits.py::test_a_walker_who_mostly_waits_long_is_not_published`, an expected
failure.
