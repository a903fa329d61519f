# 968. A side serves what phones have erased beyond a cut

**Status:** limit

**Found by:** the random schedules with `--sleep`

**How it showed.** In `9500484 --sleep`, 81% of a stable period's answers were near the best.

**Cause.** A long cut has most boxes on one side, and most phones on the other. Those phones erase their trips. The boxes go on serving their deposits, which count at the phones' present offers, and so at nothing. In three other such schedules, leaving those answers out left no poor period.

**Fix.** None. To those boxes such a phone is one that sleeps, and they must answer for sleepers. It has no receipt, and its status says so.

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** `tests/known/schedules.toml`
