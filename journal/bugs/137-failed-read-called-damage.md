# 137. One failed read had a sound store called damaged

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** 21 of a start's 59 reads, if they failed, stopped the node with advice to remove the store.

**Cause.** SQLite reports a failed read as damage.

**Fix.** A start believes damage only when it finds it three times, and reads the files through plainly
between tries.

**Cost.** A damaged store is read three times before the node stops.

**What failed.** Nothing.

**Test.** `tests/store/test_former_releases.py::test_a_failed_read_does_not_have_a_store_called_damaged`.
