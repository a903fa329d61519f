# 966. A storm at five times its speed has thousands of late receipts

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** `bench.targets storm` on 1,000 processes, with seed 8301, had [6,757 late receipts](../fair-rivals.md#on-the-final-code).

**Cause.** Not traced. Deposits have been paced since (904), but that is not shown to cure it.

**Test.** None. It has shown only on 1,000 real processes.
