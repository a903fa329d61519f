# 355. With the other boxes down, one box with wrong settings set the city's calendar

**Status:** fixed

**Found by:** the independent test of the operator's tools, third pass

**How it showed.** One of three boxes lacked a holiday, and the other two were killed. Asked for that date, 20 of 20 replies
said 122 s for 41 s, with no label. With a wrong `time_zone` they were a false `unknown`. 0.5.0 was right in both.

**Cause.** The fixes of bugs 112 and 195 counted only linked boxes. Those that were away merely broke a tie.

**Fix.** Every listed box votes, as it was last heard, and the linked ones break a tie. A box keeps those votes on its disk
([bug 372](372-old-votes-overrule-a-new-holiday.md) says what they count for after a restart).

**Cost.** A small file on each box. With over 128 boxes only linked ones vote, since a box with no link may be running with new settings.

**What failed.** The first form caused bugs 371 and 372.

**Test.** `tests/client/test_other_calendars.py::test_a_box_is_outvoted_by_those_that_are_away_until_they_are_retired`.
