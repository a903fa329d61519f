# 138. A bad bit in the journal, after a kill inside a commit, can stop the store from opening

**Status:** open

**Found by:** the independent test of the store's fixes

**How it showed.** The node was killed inside a commit, and one bit of `observations.db-journal` was flipped.
In 3 of 20 tries it did not start, and called the store damaged. The trips' rows were still in the file.

**Cause.** During a commit the journal has the only copy of the pages that are being changed, and SQLite's
checksum covers every 200th byte. It is what is left of bug 3, whose window was a minute and is now one
commit.

**Fix.** None. It needs a second copy of each such page, which SQLite does not keep.

**Cost.** None.

**What failed.** No fix was built.

**Test.** `tests/store/test_journal.py`, whose flipped case is expected to fail.
