# 566. Loading a new city-sized map makes replies late

**Status:** open

**Found by:** the independent test of the operator's tools

**How it showed.** A box with 101,760 roads and 96,000 contexts loaded a map with one more road. Its slowest reply over
HTTP took 0.83 to 1.08 s in three reloads, and 0.36 to 0.50 s with an empty store. 0.5.0 held its loop for 0.62 to
0.74 s. A reload of the same map is not affected.

**Cause.** Two steps run back to back on the event loop. In three profiled reloads, joining again, which makes every
offer at once, took 0.26 to 0.44 s of processor time. The full collection that frees the old map, 425,000 objects, took
0.42 to 0.58 s.

**Fix.** None.

**Cost.** None.

**What failed.** No change was tried, since the profile rules out the simple ones. A collection holds the interpreter's
lock on any thread, and is too long by itself. Without it, each reload leaves a whole map in memory. A fix needs a
router that lets go of its map when it is closed, and that makes its offers over many turns.

**Test.** The last two tests of `tests/known/test_stalls.py`, one for each step, are expected to fail.
