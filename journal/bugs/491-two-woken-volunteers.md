# 491. Two woken volunteers spread an older calendar

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** Two volunteers slept through a new holiday and the box's death. Once they woke, every phone said 140 s for 50 s, labelled. It came with the fix of 403.

**Cause.** Each dated the other's old greeting by the link's heartbeats.

**Fix.** A word that comes by way of another hub is dated by that hub's greeting.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/routing/test_volunteers_calendars.py::test_two_volunteers_that_wake_together_spread_no_older_word`.
