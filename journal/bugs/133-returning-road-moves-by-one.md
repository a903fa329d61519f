# 133. One trip moved an answer when its road returned to the map

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** A road had one trip waiting, left the map, was driven once more, and returned. Its answer
moved from 60 to 74.8 s.

**Cause.** The fix of bug 46 took the larger of the two counts of waiting trips.

**Fix.** Counts from different places are added.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_map_changes.py::test_trips_from_before_and_while_a_road_was_away_wait_together`.
