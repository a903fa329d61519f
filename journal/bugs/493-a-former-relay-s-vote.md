# 493. A listed relay that had stopped relaying kept its old calendar vote

**Status:** partly fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** All five nodes had a holiday, yet 20 of 20 replies said 120 s for 41 s, with no label. It came with the fix of 519.

**Cause.** A listed relay that was linked as a leaf counted as away, with the vote that it had as a hub.

**Fix.** A hub drops the vote of a relay that greets it as a leaf. By the code, a hub that it never so greets keeps the vote until the relay is retired.

**Cost.** Such a relay no longer outvotes a hub with wrong settings.

**What failed.** Nothing.

**Test.** `tests/routing/test_volunteers_calendars.py::test_listed_relays_that_come_back_as_leaves_have_no_vote`.
Its case with no greeting is expected to fail.
