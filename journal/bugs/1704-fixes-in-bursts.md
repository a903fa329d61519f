# 1704. Fixes that were stamped as they came gave wrong times

**Status:** fixed

**Found by:** trials from other matchers' public bug reports

**How it showed.** Roads of 40 s were given 60 s.

**Cause.** Every stamp was believed, so the rider seemed to stand for a minute and then leap.

**Fix.** Only each burst's newest fix is kept.

**Cost.** See [rides that mislead](../misleading-rides.md).

**Test.** `tests/rides/test_misleading.py`.
