# 1700. A stop off the road was stored as traffic

**Status:** fixed

**Found by:** trials from other matchers' public bug reports

**How it showed.** Three minutes on a service road made a drive of 120 s take 304 s.

**Cause.** A fix up to 80 m from a road counted as on it, so only a stop of 5 minutes was seen.

**Fix.** A leg is not timed if the rider lost over 10 s off its road. A long stop there is no wait for a train.

**Cost.** See [rides that mislead](../misleading-rides.md).

**Test.** `tests/rides/test_misleading.py`.
