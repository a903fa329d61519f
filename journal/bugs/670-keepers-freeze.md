# 670. A keeper worked on all its tables in one turn

**Status:** partly fixed

**Found by:** the independent test at real sizes

**How it showed.** Boxes froze for 2 to 16 s after a restart, 3 s at midnight, and up to 4 s every 50 s while deposits came in.

**Cause.** Reading the disk, passing midnight, saving again and deleting were each done whole.

**Fix.** They are done in slices, and rows are hidden from the garbage collector. See [Slices](../slices.md). Uncompiled, that
takes a call for each record.

**Cost.** After a power cut, sleepers wait until the disks have been read.

**What is left.** A new list still places all of a keeper's zones in one turn. Slicing that was not tried, since a table must leave in the turn in which its list comes.
With 19,600 zones on each of four boxes that turn took 1.25 s of processor time, uncompiled.
Compiled, `bench.keeper_costs` has 8 ms for 400 zones, 137 ms for 6,400 and 428 ms for 19,600. It does not grow with the answers, which are now [packed](../packed-tables.md).

**Test.** `tests/deposits/test_slices.py`, `tests/known/test_keepers_limits.py`.
