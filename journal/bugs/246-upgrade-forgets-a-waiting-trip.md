# 246. One trip moves an answer when a road that 0.5.0 set aside returns

**Status:** fixed

**Found by:** the independent test of the model's later fixes

**How it showed.** A road left the map under 0.5.0 with one trip waiting, and returned after the upgrade. Its
answer moved from 60 to 74.8 s.

**Cause.** Release 0.5.0 kept neither a lost road's cells nor a count of its waiting trips.

**Fix.** The last answer rested on all of a context's trips, or on all but the last one or two. When such a road returns, the three trips before those two are left out for good.
Every later answer then differs from each possible last one by at least three trips. A context with three trips had none waiting, and loses none.

**Cost.** Three trips in each such context. One with four or five is silent until two more or one more come, and all others answer at once. Roads that 0.6.0 set aside with no trip waiting look the same, and pay the same.

**What failed.** We first held that any answer from the road's trips is one trip from a possible last one. That is so only for four or five trips.

Keeping a lost road's cells, which ends bug 114, helps only with roads that this release sets aside.

We then built the withholding, and tried it on a store in which 0.5.0 itself had lost four roads. Only one of them had a trip waiting, and its answer
now moves from 60 to 63.8 s. That withheld three of the four, one with 40 trips. Those are due on offer,
and would stay silent for good if the rider no longer drives there. So it was taken out.

**What is left.** A count that format 4 carried over is trusted. Trips that an app sends for the road while it is set aside make such a count too, so their context is treated as before.
A road that returned under an earlier release has already shown its step.

**Test.** `tests/store/test_returned_roads.py`, which stands in for that release by dropping the count and the cells.
