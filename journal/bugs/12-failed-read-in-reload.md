# 12. One failed read during a reload gave every road another's time

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** After one I/O error in `hivewise reload` and a second reload, 40 of 40 roads answered with
another's time, through restarts, with no warning.

**Cause.** The store took the new map's digest before it learned the moved roads again. The second reload saw
no change, and saved the old cells under the new map. The ends of trips were switched before their step that
can fail in the same way, after an erase and in a failed commit.

**Fix.** The roads, the ends and the new cells are all worked out first, and a failure puts the old ones back.
The node rejoins with the old map, and the call says so. An erase finds the new ends inside its own
transaction. Converting a store of 0.5.0 learns its model again.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_chains_of_maps.py`: `test_each_trip_stays_with_its_road_or_is_set_aside`, which
fails a random read of each reload.
