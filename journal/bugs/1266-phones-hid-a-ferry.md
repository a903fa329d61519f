# 1266. A phone that had once queued for a ferry withheld it

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** Only riders who never queued published it, so `high_s` was 403 s for a true 876.

**Cause.** The queue was stored as the ferry's time, but was still hidden as a stop.

**Fix.** A queue is no stop.

**Cost.** Parking that [passes for a queue](1063-ferry-queue-taken-for-a-stop.md) is not hidden either.

**Test.** `tests/rides/test_matching.py`
