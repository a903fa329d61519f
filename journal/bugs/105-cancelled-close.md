# 105. A cancelled close let two stores use one folder

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** After an app's timeout cancelled `embed` during an erase, the next node offered erased
roads and miscounted its trips.

**Cause.** The store's thread went on working after the folder was unlocked.

**Fix.** `Archive.close` closes the store and waits for its thread, whatever is cancelled. `embed` also waits
for the whole of its leaving.

**Cost.** Leaving takes as long as the work under way.

**What failed.** Nothing.

**Test.** `tests/store/test_order.py::test_a_close_that_is_cancelled_leaves_no_work_under_way`. Its scripts
pass on an installed build.
