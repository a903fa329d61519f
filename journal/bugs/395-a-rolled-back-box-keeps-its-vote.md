# 395. A box that was rolled back to 0.5.0 kept its vote on the calendar

**Status:** fixed

**Found by:** a tester's lead, and then the independent test of the network

**How it showed.** Three boxes were upgraded, two with a mistaken holiday. Those two went back to 0.5.0 and their old settings. The third went on giving the
weekend's 41 s for a Monday of 120 s, with no label after five minutes. It warned that its holidays differ.

**Cause.** The two releases do not link. So such a box counts as away, and votes as it was last heard, whatever its settings have become.

**Fix.** The vote is gone. A box goes by the signed calendar, or else its own, so one that is away has no say.

**Cost.** None.

**What failed.** Ending a box's vote on a greeting with no calendar. No real 0.5.0 can deliver that greeting.

**Test.** `tests/client/test_other_calendars.py::test_boxes_that_are_away_have_no_say`.
