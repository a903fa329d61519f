# 3. One bad bit in the log lost the last minute's trips

**Status:** fixed

**Found by:** the test of release 0.4.0; 0.5.0 only warned of it

**How it showed.** After a kill, one flipped bit in the `-wal` left 120 of 1,200 trips.

**Cause.** SQLite reads a log up to its first bad checksum, and commits stayed there for up to a minute.

**Fix.** The rollback journal of bug 1. It is empty between commits. Where a full disk refuses even to undo a
broken commit, the node reads the store from a copy in memory until there is room.

**Cost.** A commit of new trips has six syncs. The median commit of 20 trips took 3.2 and 2.4 ms at b3f8e84,
against 1.8 and 1.4 ms at 43d7d4b (two runs of 400 each, installed builds, on a busy shared machine).
With all of this release's fixes together, importing 200,000 rows took 9.5 s (9.1 to 10.1) at 0feab3a, against
7.6 s (7.1 to 7.8) at 43d7d4b, and left 22 MB on the disk where it had left 39. That is `python -m bench.node.imports
--rows 200000`, on installed builds and an idle machine, three runs of each in turn. A
journal that is lost or damaged after a crash in the middle of a commit is bug 138.

**What failed.** Nothing. Emptying the log after each commit was not chosen: a reader or a full disk can stop
that after the commit, which leaves trips neither refused nor safe.

**Test.** `tests/store/test_losses.py::test_no_file_beside_the_store_matters_after_a_kill`. `wal_bit_flip`
needs a `-wal`; a version that spoils every file beside the store, and accepts no warning, finds all 1,200.
Counts also stayed true through 454 kills, I/O errors and full disks at the steps of a commit or an erase.
On real processes that version is `tests/client/test_processes.py::test_no_trip_rests_on_a_file_beside_the_store_after_a_kill`.
0.5.0 fails it, with 160 of 1,200.
