# 195. With one box of three in another time zone, the death of another refused every question

**Status:** fixed

**Found by:** the independent test of the fixes for maps and calendars

**How it showed.** 30 of 30 questions were refused as `no_route` until the dead box was back.

**Cause.** The fix of bug 112 dropped a box's vote with its link, and the rest tied.

**Fix.** Listed boxes that are away vote by the settings that they last had ([bug 355](355-wrong-box-leads-alone.md)).

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_box_that_is_away_still_breaks_a_tie`.
