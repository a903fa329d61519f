# 660. A broken download from Overpass built a wrong map

**Status:** fixed

**Found by:** the independent test in the field

**How it showed.** One that timed out gave 358 segments of 528. One with no ids gave 1 junction for 144.

**Cause.** libosmium passes over a `remark`, and gives a missing id as 0.

**Fix.** Both are refused, with the cause.

**Cost.** An XML extract is read once more.

**Test.** `tests/maps/test_osm.py::test_a_download_that_the_server_cut_short_is_refused`, and the test after it.
