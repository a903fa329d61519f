# 134. The upgrade set aside trips that 0.5.0 had kept

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** After new junction ids and then a survey on 0.5.0, the upgrade set 3 of 6 roads aside.

**Cause.** The fix of bug 13 searches a converted store's map again, and the two changes together were more
than it follows.

**Fix.** What 0.5.0 found stands if it is the only road like it there, and no road nearby has either old
junction id.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_chains_of_maps.py::test_trips_that_an_earlier_release_misplaced_find_their_roads`.
