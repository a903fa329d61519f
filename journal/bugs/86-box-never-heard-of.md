# 86. A phone cannot find a box that was added or moved while it was cut off

**Status:** open

**Found by:** the random schedules, and then the independent test under load

**How it showed.** On real processes 720 of 1,020 replies lacked their label after a box was added, and 708 of 972 after one moved. In each
story 40 of 40 do.

**Cause.** The phone is blocked from every address that it knows, and its NAT lets in no call from the box that it could reach. Its offer counts,
and no hub can hear of it.

**Fix.** None was tried in this round. [None exists](../label-holes.md#a-box-that-a-phone-has-never-heard-of) where the phone could not have
been told. One case in which it could have been is [bug 79](79-failing-schedules.md). No others were looked for.

**Cost.** None.

**What failed.** Nothing.

**Test.** In `tests/known/test_missing_labels.py`, expected to fail: `test_a_box_is_added_while_a_phone_is_blocked_from_all_the_others` and
`test_a_box_moves_while_a_phone_is_blocked_from_all_the_others`. They pass if the box is added before the cut, or keeps its address.
