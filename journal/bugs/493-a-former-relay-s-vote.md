# 493. A listed relay that had stopped relaying kept its old calendar vote

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** All five nodes had a holiday, yet 20 of 20 replies said 120 s for 41 s, with no label. It came with the fix of 519.

**Cause.** A listed relay that was linked as a leaf counted as away, with the vote that it had as a hub.

**Fix.** The vote is gone. A relay's own calendar counts only while it relays.

**First fix.** A hub drops the vote of a relay that greets it as a leaf. By the code, a hub that it never so greets keeps the vote until the relay is retired.

**Cost.** Such a relay no longer outvotes a hub with wrong settings.

**What failed.** Nothing.

**Test.** `tests/editions/test_carrying.py::test_relays_that_have_stopped_relaying_have_no_say_and_keep_what_they_learn`.
