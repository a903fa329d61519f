# 361. A missed erase was dropped if the map changed before it and after

**Status:** partly fixed

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** A road was erased while the store was lost, between two maps that each added another road. The
returned store kept its trips, and offered them after `control --share`.

**Cause.** The erase knew its map only by a digest, which was neither the store's nor the present one.

**Fix.** It also has a digest of the roads that it names, and holds on any map that has just those.

**Cost.** None measured.

**What is left.** If the present map has changed those roads, and the store's map is not the erase's, it is still
dropped. Nothing is shared until the rider says so.

**What failed.** Nothing. Keeping the roads themselves, to follow them to the new map, was not tried.

**Test.** `tests/store/test_restores.py::test_a_missed_erase_outlasts_new_maps_before_and_after_it`. The cases with a
changed road are expected to fail.
