# 178. Two maps on a full disk, and then a restart, set every trip aside

**Status:** fixed

**Found by:** the independent test of the operator's tools, last pass

**How it showed.** On a full disk, a map with new ids and then one with a new survey each kept 6 of 6 roads. After
a restart none counted. The node warns of it, and the trips stay on the disk.

**Cause.** The disk refused to save the map between, so the start sees both changes at once. So does a copy of the
store from two such maps ago.

**Fix.** A road's row says whether it was the only one from its first junction to its second. If so, and it still is,
it is followed through a new id and a survey at once, provided that most of the map's roads changed so too and no like
road lies nearer. A road that had a service road, or that a map has lacked since, is followed only to a copy, as before.

**Cost.** A byte for each stored road.

**What failed.** Saving the map between needs room, which is what the disk lacks.

**Test.** `tests/store/test_chains_of_maps.py::test_two_maps_on_a_full_disk_keep_the_trips_through_a_restart` and
`tests/store/test_map_changes.py::test_new_ids_and_a_survey_at_once_are_followed_but_not_to_a_service_road`.
