# 595. A calendar heard through another volunteer seems older than it is

**Status:** open

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** Three volunteers reached the box only through a fourth. A fifth was paused 1 s before the box restarted with a new holiday. The box and
the fourth died 40 s later. On waking, the fifth said 140 s for 50 s, labelled `catching_up`, for the 30 s watched (2 of 2 runs). It came with the fix of 491.

**Cause.** A word that comes by way of another hub is dated by that hub's greeting, which is not renewed. So the two words seem under 10 s apart, and both stand.

**Fix.** None. A volunteer that hears a box would have to renew its greeting, which was not tried.

**Cost.** None.

**What failed.** Dating the word by the link's heartbeats gets this case right, but that was the cause of 491, which is worse.

**Test.** `tests/routing/test_volunteers_calendars.py::test_a_word_that_stood_by_way_of_another_volunteer_replaces_an_older_one`, expected to fail.
