# 298. Rows in the ids of two maps were stored again, on other roads

**Status:** fixed

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** A log grew under shifted ids, and was imported again after the map was taken back: 170 trips for 120.
So were two exports in one command, from before and after the change. The first was never released.

**Cause.** The fix of 287 let rows that match by the present ids outvote those that match by the former.

**Fix.** They do so only if fewer than three rows match by the former ids alone.

**Cost.** Three rows that are equal by chance, and are most of a longer export's first new rows, are taken for repeats.

**What is left.** One or two such rows in a longer log are still stored again. They have the bytes of new rows that are
equal by chance, and to drop those would lose trips.

**What failed.** Nothing. No rule can tell the two cases apart, as the store and the call are the same in both.

**How it ended.** The store no longer guesses. It refuses a file's rows whose id has named another road at those times, until `observe --map` says whose ids they are. See [identity](../identity.md).

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_log_in_the_ids_of_two_maps_counts_once_when_the_first_is_back`.
