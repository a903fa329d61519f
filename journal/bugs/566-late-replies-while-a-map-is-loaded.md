# 566. Loading a new city-sized map makes replies late

**Status:** partly fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A box with 101,760 roads and 96,000 contexts loaded a map with one more road. Its slowest reply over
HTTP took 0.83 to 1.08 s in three reloads, and 0.36 to 0.50 s with an empty store. 0.5.0 held its loop for 0.62 to
0.74 s. A reload of the same map is not affected.

**Cause.** Two steps run back to back on the event loop. In three profiled reloads, joining again, which makes every
offer at once, took 0.26 to 0.44 s of processor time. The full collection that frees the old map, 425,000 objects, took
0.42 to 0.58 s.

**Fix.** A node takes a published edition without joining again. With 101,760 roads and 96,000 contexts its slowest reply
took 63 to 180 ms in three runs on a busy machine. A map is now a file with no objects to free, and a router that does
join again makes its offers over many turns.

**What is left.** A box that loads a changed CSV, with no edition, still joins afresh. With that model its slowest reply took
0.7 to 1.2 s: its keeper's table is built anew, and the old one's 429,000 objects go in one collection. Publishing avoids it.

**Test.** The last two tests of `tests/editions/test_app_ids.py`, one for each step, and `python -m bench.node.editions`.
