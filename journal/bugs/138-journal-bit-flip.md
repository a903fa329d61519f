# 138. A bad bit in the journal, after a kill inside a commit, can stop the store from opening

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** The node was killed inside a commit, and one bit of `observations.db-journal` was flipped.
In 3 of 20 tries it did not start, and called the store damaged. The trips' rows were still in the file.

**Cause.** During a commit the journal had the only copy of the pages that were being changed, and SQLite's
checksum covers every 200th byte. It is what was left of bug 3.

**Fix.** Before a commit touches the store, the journal is copied to `observations.db.undo`, with a checksum of
every byte. It is emptied before the commit is acknowledged. A whole one that a start finds takes the journal's
place. A random mark in the store's header keeps it from being played over another program's commit.
A commit with no room for its spare is refused. One that outgrows memory first gets a spare with every page (289).

**Cost.** Two more syncs for each commit, and room for the journal twice. So a filling disk refuses observations a
little sooner. An erase that lacks the room is made in pieces (299).

With all of this release's fixes, a call that stores 20 trips took 6.8 ms (5.5 to 7.8) at `c32776b`, against 3.4 ms
(3.1 to 3.8) at `43d7d4b`. Each is the median of 300 calls to a real node, on an idle machine, three runs of each in turn.

**What failed.** At first a commit went ahead on its journal alone if the disk had no room for the spare.

**Test.** `tests/store/test_journal.py`. A real node was also killed at the
writes and syncs of an upload, and one of the two files flipped or the journal removed. None of 101 starts failed or
lacked a trip, against 44 of 62 before the fix.
