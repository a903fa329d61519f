# 653. The same rows gave another route, by how they were batched

**Status:** partly fixed

**Found by:** the independent test of the model

**How it showed.** A route of 20 roads with a weekly jam took 811 s if its log came in one call, and 1,122 s a road at a time.

**Cause.** A step looked for jams only within its batch. A road that was learned again, as after an erase, was judged alone.

**Fix.** Each step and each relearning is judged among all of the hour's roads, from running sums by day.
A route also takes up to four legs next to a jam for part of it, if they stop as often. So its figures are the same in any order, once it has one road that is known as a jam.

**Cost.** The first step with stops in an hour reads that hour's other roads once.

**What failed.** The first few roads have nothing to be compared with, and have no `jam` until their next step or midnight. Judging them again at once would let a trip move other contexts, which [links a phone's aliases](../history.md#the-devices-prior). That was not built.
A route of those roads alone takes them for lights.

**Test.** `tests/model/test_known_truth.py`, `tests/store/test_jams.py` and `tests/known/test_stops_of_a_route.py`. The rest is expected to fail in `tests/known/test_model_limits.py`.
