# 99. An upgrade that came with a new origin published a private road

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** A 0.4.0 phone with a private area and no trips started as 0.5.0 on a map with a new origin,
and published the private road.

**Cause.** 0.4.0 kept no landmarks for an area. They were taken from the roads with trips or, with none, from
the new map, where they always stand.

**Fix.** If the map has changed and nothing is known of the last, the area has no landmarks, and nothing is
shared until it is given again.

**Cost.** Such a rider must give the area again after any change of map that comes with the upgrade.

**What failed.** Nothing.

**Test.**
`tests/store/test_former_releases.py::test_its_area_is_not_trusted_on_a_new_map_of_which_no_trip_tells`.
