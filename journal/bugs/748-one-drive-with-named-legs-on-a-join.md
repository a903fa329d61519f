# 748. One drive whose legs each had a name was published on a joined road

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** Three legs of one drive counted as three trips, with that drive's time.

**Cause.** Legs were added up only within one journey and source.

**Fix.** Legs that are left alone are linked again whatever their names, if one begins as another ends.

**Cost.** Two vehicles that happen to do so count as one.

**Test.** `tests/store/test_joined_roads.py::test_one_drive_is_one_trip_though_each_leg_has_a_name_of_its_own`
