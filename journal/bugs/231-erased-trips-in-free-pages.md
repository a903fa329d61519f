# 231. An erased road's trips stayed readable after a commit was undone

**Status:** fixed

**Found by:** the independent test of the store's later fixes

**How it showed.** An upload was refused on a full disk, or the node was killed in its commit. After its road was
erased, the file still had the rows of 3,538 trips, 20 of them acknowledged.

**Cause.** SQLite does not journal a free page that it reuses, so a rollback leaves what the commit wrote there. The
scrub took such a page for one in use.

**Fix.** The scrub walks the free list and blanks its leaves. If any has content, SQLite first checks the file,
since a damaged list may name a page in use. An erase that finds no trips scrubs too.

**Cost.** Every erase reads the whole file, and the first after an undone commit also checks it. Neither was timed.

**What failed.** Nothing.

**Test.** `tests/store/test_scrub.py`.
A second reader saw a test fail with the blanking of free pages taken out, and another without the check of the file. The older tests only gained cases.
