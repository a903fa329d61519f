# 170. An erase that waited took another road's trips from an older copy of the store

**Status:** fixed

**Found by:** a lead from bug 159, reproduced while fixing the store

**How it showed.** After a map with new ids, an erase waited for the disk, and a copy of the store from before
that map was put back. Another road's trips were erased, and the erased road was on offer. Also, if the later
copy then returned, trips that the erase had never seen were shared.

**Cause.** A waiting erase did not say which map it meant, and was read by whichever the store had. Its list of
roads used keys that two copies can give to different roads. And only an erase that was given after a loss of
trips made later copies suspect, not one that was carried out after it.

**Fix.** An erase lists its roads at once, each with a checksum of its description. If there are over 400, it
keeps its filters and the digest of its map, and is read by that map alone. An erase that is carried out on a
store with missing trips counts as given after their loss.

**Cost.** If over 400 roads wait, and both the map and the store are then exchanged, the erase is dropped and
sharing stops until the rider has repeated it.

**What failed.** Nothing.

**Test.** `tests/store/test_map_changes.py::test_a_waiting_erase_keeps_to_its_road_in_a_copy_from_before_the_map`
and the two after it.
