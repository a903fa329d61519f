# 371. Retired boxes went on voting at the one box that was left

**Status:** fixed

**Found by:** the independent test of the routing and calendar fixes

**How it showed.** Two of three boxes died and were retired. The third had a new holiday, and 20 of 20 replies for it still gave
the weekday's 122 s for 41 s.

**Cause.** The fix of bug 355 counted the vote only when a hub came or went.

**Fix.** A new list of hubs has it counted again.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_box_is_outvoted_by_those_that_are_away_until_they_are_retired`.
