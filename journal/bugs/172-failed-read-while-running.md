# 172. One failed read in a running node had a sound store called damaged

**Status:** fixed

**Found by:** the independent test of the clients and the store, last pass

**How it showed.** 2 of an upload's 9 reads, if they failed once, gave the advice to restore or remove the store.

**Cause.** SQLite reports a failed read as damage, and the fix of bug 137 doubted that only at a start.

**Fix.** A running store that meets damage reads the file through and checks it, up to twice. If it is sound, the
call is refused as one on a failing disk.

**Cost.** Observations and controls wait for that check, which reads the whole file.

**What failed.** Nothing.

**Test.** `tests/store/test_durability.py::test_a_running_store_is_called_damaged_only_if_it_reads_so_again`.
Its script passes on an installed build.
