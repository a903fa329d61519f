# 2361. A long blackout at a peak goes worse than in 0.8.0

**Status:** open

**Found by:** [`blackout-60` and `boxes-lost`](../where-the-time-goes.md#the-whole-blackout), on 1,000 real processes

**How it showed.** In the one blackout that finished, 11 restarts took over 5 s to be ready, and 6 to 16% of questions were still missed at the end, where 0.8.0 missed none.
In two of three runs of `boxes-lost`, 27% of answers were labelled, against 6%. Those runs took about a fifth more processor time.

**Cause.** Not traced. The blackout was played before [bug 2350](2350-copies-bypass-the-short-buffer.md) was fixed, and `boxes-lost` after.

**Fix.** None was tried.

**Test.** None yet but those benchmarks. Nobody has tried to make a simulated story of it.
