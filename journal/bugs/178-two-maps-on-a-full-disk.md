# 178. Two maps on a full disk, and then a restart, set every trip aside

**Status:** open

**Found by:** the independent test of the operator's tools, last pass

**How it showed.** On a full disk, a map with new ids and then one with a new survey each kept 6 of 6 roads. After
a restart none counted. The node warns of it, and the trips stay on the disk.

**Cause.** The disk refused to save the map between, so the start sees both changes at once. So does a copy of the
store from two such maps ago.

**Fix.** None. Load the map between, and then the last one.

**Cost.** None.

**What failed.** No fix was built. Saving the map needs room. Following a new id and a survey at once would give a
closed road's trips to a service road beside it, which is a wrong answer where this is a missing one.

**Test.** `tests/store/test_chains_of_maps.py::test_two_maps_on_a_full_disk_keep_the_trips_through_a_restart`,
which is expected to fail.
