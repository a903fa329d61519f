# 3108. Clocks that are put right end a notice for good

**Status:** fixed

**Found by:** an independent tester, in `load/clock_step_ends_a_notice_for_good`

**How it showed.** Two boxes restarted with their clocks 3 hours on, while the third was cut off. They never took the notice back from it.

**Cause.** An ended notice was rewritten as a withdrawal with the same number, so digests agreed.

**Fix.** Its end is [worked out on reading](../notices-at-every-box.md), so it is in force again once the clock is put back.

**Cost.** None.

**Test.** `test_clocks_that_jump_in_a_restart_end_none_for_good` in `tests/deposits/test_notices_through_losses.py`.
