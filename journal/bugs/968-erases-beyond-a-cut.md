# 968. A side serves what phones have erased beyond a cut

**Status:** limit

**Found by:** the random schedules with `--sleep`

**How it showed.** In `22033 --sleep`, 73% of a stable period's answers were near the best.

**Cause.** Phones erase their trips during a long cut. Boxes on the other side go on serving their deposits, which count at the phones' present offers, and so at nothing.
In 22033, 22145 and 22247 each poor answer was traced, and all 142 were of this kind. Without such answers, 22148, 80151, 1004, 9500255 and 9800078 have no poor period either.

**Fix.** [None is possible](../excuses.md#5-a-change-that-had-no-way-to-the-hub-968). To those boxes such a phone is, message for message, one that sleeps. It has no receipt, and its status says so.
`lab check` fails such a run. A schedule counts the period under this limit, and judges its other answers.

**Cost.** None.

**What failed.** Nothing was built, since the twin runs rule out every way. Whatever passes over the erased deposit also passes over each sleeper's, and a label does not make an answer near the best.

**Test.** `tests/deposits/test_twins.py`. Expected to fail: `tests/known/test_poor_periods.py::test_a_phone_erases_its_trips_beyond_a_cut`.
