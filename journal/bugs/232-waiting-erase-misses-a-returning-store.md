# 232. An erase that waited missed a store that came back

**Status:** fixed

**Found by:** the independent test of the store's later fixes

**How it showed.** An older copy of the store had no trips on road 5, whose erase waited for the disk. The later
store was put back, and road 5 was shared.

**Cause.** Since bug 170, a waiting erase kept only the roads that the store in place had. Since bug 175, it made
other copies suspect only once it was carried out.

**Fix.** The erase keeps its filters and its map's digest beside the list, and on that map adds the roads of
whichever store is there. On another map, a store from before the last loss of trips stops sharing.

**Cost.** An erase that names over 400 segments keeps no list, even if few of them have trips. Sharing also stops if
the folder is moved onto a full disk, an erase waits, and the next start has a new map.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_waiting_erase_does_not_miss_a_road_that_only_a_returning_store_has`.
