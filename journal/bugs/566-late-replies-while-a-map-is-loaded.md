# 566. Loading a new city-sized map makes replies late

**Status:** partly fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A box with 101,760 roads and 96,000 contexts loaded a map with one more road. Its slowest reply over HTTP took 0.83 to 1.08 s in three reloads, and 0.36 to 0.50 s with an empty store. A reload of the same map is not affected.

**Cause.** Long steps ran back to back on the event loop, and an HTTP call needs several turns of it. Joining again made every offer at once, and one collection freed the old map's 425,000 objects.
Once those were mended, two were left. The old tables went in one collection too. And a box's letters to itself were delivered in the turn that sent them, so one turn filed about 10,000 of its own offers.

**Fix.** A node takes a published edition without joining again. A map is a file with no objects to free, and a router makes its offers over many turns.
A hub that leaves frees its tables in slices, and a box files one batch of its own offers in a turn.
With that model and a changed CSV, compiled and on a crowded machine, none of 573 replies was late in four reloads, and the slowest took 0.39 s. Before the last change 24 of 599 were, with 0.97 s.

**Cost.** A box's own record reaches its table 1 ms later.

**What failed.** Freeing the tables alone mended nothing: the filing was the longer step.
A box still places all of its zones in one turn ([bug 670](670-keepers-freeze.md)). A lone box with 500,000 roads keeps 20,000, and had 0 to 2 late replies of about 60 in each of four reloads, the slowest 0.58 s. Publishing an edition avoids it.

**Test.** `tests/routing/test_long_steps.py`, the last two tests of `tests/editions/test_app_ids.py`, and `python -m bench.node.editions`. For the placing, see bug 670.
