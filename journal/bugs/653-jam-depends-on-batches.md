# 653. The same rows gave another route, by how they were batched

**Status:** partly fixed

**Found by:** the independent test of the model

**How it showed.** A route of 20 roads with a weekly jam took 811 s if its log came in one call, and 1,122 s a road at a time.

**Cause.** A step looked for jams only within its batch. A road that was learned again, as after an erase, was judged alone.

**Fix.** Each step and each relearning is judged among all of the hour's roads, from running sums by day.

**Cost.** The first step with stops in an hour reads that hour's other roads once.

**What failed.** The first few roads have nothing to be compared with, and count as lights until their next step or midnight. Judging them again at once would let a trip move other contexts, which [links a phone's aliases](../history.md#the-devices-prior). That was not built.
On routes of 2 to 20 such roads, only the first is wrong. `seconds` is within 3.1% of that from one call, but `high_s` is 30% lower over two roads, and 4% over 20.

**Test.** `tests/model/test_known_truth.py` and `tests/store/test_jams.py`. The rest is expected to fail in `tests/known/test_model_limits.py`.
