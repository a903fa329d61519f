# 740. A leg on a road that no map had stopped a phone

**Status:** fixed

**Found by:** an independent test of these fixes, and the work on the store

**How it showed.** The call got 500, and a store with such a row did not open. No release has this.

**Cause.** The fix for 665 looked up every road of the log, to find those of stops.

**Fix.** Roads that no map describes are passed over.

**Cost.** None.

**Test.** `tests/store/test_trip_ends.py::test_a_leg_on_a_road_that_no_map_has_is_kept_and_changes_no_end`
