# 262. A new map forgot the absent box that broke a tie of calendars

**Status:** fixed

**Found by:** the independent test of the last routing and map fixes

**How it showed.** Of three boxes one had a wrong `time_zone` and one was dead. After a reload of the map, 30 of 30
questions were refused.

**Cause.** The record of each box's settings belonged to the router, which a new map replaces.

**Fix.** The node keeps it.

**Cost.** None.

**What failed.** Nothing. A restart still forgets it, as bug 195 says.

**Test.** `tests/client/test_other_calendars.py::test_a_box_that_is_away_still_breaks_a_tie`.
A second reader saw a test fail with the record kept by the router again. The older test only gained lines.
