# 356. Harmless differences split the boxes' vote on the calendar

**Status:** fixed

**Found by:** the independent test of the operator's tools, third pass

**How it showed.** Three of five boxes had a holiday, one of them under another name of the zone and one with a further
holiday. The other two won, and 20 of 20 replies said 122 s for 41 s. With `Europe/Kyiv`, `Europe/Kiev` and `UTC`, every
question was refused. 0.5.0 was right in both.

**Cause.** The fix of bug 112 judged disputes date by date, but counted votes for whole sets of settings.

**Fix.** Boxes vote on each day of the week and each holiday apart. Zones that agree from a year ago to a year ahead are one.

**Cost.** Where the vote is tied, a warning may name a weekend that no one box has.

**What failed.** Nothing.

**Test.** `tests/client/test_calendar_vote.py`, and
`tests/client/test_other_calendars.py::test_boxes_vote_date_by_date_and_by_the_clock_of_their_zones`.

A second reader gave the vote's test fixed examples and no time limit, since a busy machine could have failed it.
