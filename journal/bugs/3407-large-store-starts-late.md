# 3407. A box with a million observations takes 9 s to start

**Status:** open

**Found by:** an independent tester, with `clients/large_store_starts_late`

**How it showed.** With 1,152,000 rows in 288,000 contexts, a box was ready after 8.9 to 9.6 s. The limit is 5 s.

**Cause.** A start works out every context's answer, and the coarse answers, before the node listens. A store of 48,000 contexts opened in 1.05 s of processor time.
By a profile, 58% of that builds the model and 31% the coarse answers. No function has a tenth to itself.

**What was tried.** Only that profile, which shows no small remedy. The answers would have to be stored with the cells, or worked out by zone as they are needed. Neither was built.

**Test.** `tests/known/test_large_starts.py`, which is expected to fail.
