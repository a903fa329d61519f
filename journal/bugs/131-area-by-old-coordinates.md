# 131. An erase by area took trips by another map's coordinates

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** After an export with a new origin and new junction ids, an area deleted set-aside trips
made 5 km away.

**Cause.** The fix of bug 4 listed such roads as `unplaced`, but still matched their old coordinates.

**Fix.** They are matched only if the area touches no road of the present map, and so can mean nothing else.

**Cost.** Such trips must be erased by their old ids, which the reply lists.

**What failed.** Nothing.

**Test.** `tests/store/test_map_changes.py::test_an_area_takes_no_trips_by_the_coordinates_of_another_map`.
