# 1463. A sound last row was taken for a cut one

**Status:** fixed

**Found by:** the fifth independent test of the clients

**How it showed.** A file with no last line break had three trips at 45 km/h on a street of 30. The last was refused as half written, which 0.7.0 did not do.

**Cause.** The fix for bug 108 went by the map's free-flow time alone.

**Fix.** The road's last time in that log counts in its place, if it is less.

**Cost.** None. Such a row is still named if the log has no quick one of that road before it.

**What failed.** A lower limit for all would store more times that are cut.

**Test.** `tests/files/test_sound_logs.py::test_but_not_if_that_road_was_as_quick_before`
