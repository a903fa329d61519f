# 361. A missed erase was dropped if the map changed before it and after

**Status:** limit

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** A road was erased while the store was lost, between two maps that each added another road. The
returned store kept its trips, and offered them after `control --share`.

**Cause.** The erase knew its map only by a digest, which was neither the store's nor the present one.

**Fix.** It also has a digest of the roads that it names, and holds on any map that has just those. Its sealed copy also
describes up to 10 segments and the five roads nearest its area, by which it is followed to any later map.

**Cost.** Each sealed erase takes 4 KB, not 540 bytes, so that its size shows none of that.

**What that left.** It is still dropped if the present map lacks one of its segments, has moved its area, or has changed
the roads of a longer list. A segment may be lacking if the store has all the listed roads just as the erase's map had
them (421). Nothing is shared until the rider says so. Also, the promise is that an erase leaves only a
40-bit hash, but a device whose store was ever lost or restored keeps the sealed filter. Both that and the promise to
erase again cannot hold: trips that are away leave no hash, so only something that decides the filter can find them
later.

**What failed.** Nothing.

**The rest.** A missed erase is now a list of any number of permanent ids, with a checksum of each road's shape. It holds through
every edition, and through a plain CSV's new ids, new origin, surveys and closed roads. The limit that stays is the sealed filter.
See [erases](../erases.md).

**Test.** `tests/store/test_erasing.py::test_a_missed_erase_of_many_roads_outlasts_new_ids` and the tests after it.
`tests/store/test_restores.py::test_an_erase_on_a_restored_device_leaves_no_filter` is expected to fail.
