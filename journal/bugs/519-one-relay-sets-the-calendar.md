# 519. With no box, one relay with wrong settings set the city's calendar

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** One of three listed relays lacked a holiday, and the other two were killed. For that date, 20 of 20
replies said 122 s for 41 s, with no label. 0.5.0 was right.

**Cause.** The fix of bug 355 kept the votes of absent boxes, but not of listed relays.

**Fix.** A hub that votes with no box keeps each listed relay's vote, by the same rules.

**Cost.** Those of bugs 355 and 372, now for relays too. Listed relays that go away before they get a new holiday outvote
a hub that has it, until they return with it or are retired.

**What failed.** Nothing.

**Test.** `tests/routing/test_volunteers_calendars.py::test_listed_relays_that_are_away_vote_until_they_are_retired`.
