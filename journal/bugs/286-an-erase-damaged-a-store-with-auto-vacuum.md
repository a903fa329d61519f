# 286. An erase damaged a store on which `auto_vacuum` was set

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** After `PRAGMA auto_vacuum=INCREMENTAL; VACUUM`, an erase of 79,488 of 120,000 trips exited 0, and
the next start called the store damaged. 0.5.0 did the same.

**Cause.** The blanking of unused bytes knew a tree page by its first byte. A pointer map may start with that too.

**Fix.** It computes the numbers of those pages, and leaves them alone.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_scrub.py::test_an_erase_spares_the_pages_that_auto_vacuum_adds`.
