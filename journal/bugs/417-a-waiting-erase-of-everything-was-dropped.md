# 417. An erase of everything that had to wait was dropped at the next start

**Status:** fixed

**Found by:** the independent test of the store's fixes, fourth pass

**How it showed.** The data folder had lost its write permission during the erase. After a restart all 12 trips were
back. It came with the fix of 296, and was never released.

**Cause.** The store's time of change moved before its file was removed. The removal failed, and the time was saved in
the old file, which then looked like a copy that had run on elsewhere.

**Fix.** The time moves only once the file is gone.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_an_erase_of_everything_that_had_to_wait_outlasts_a_restart`.
