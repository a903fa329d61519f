# 3103. After `ca lost`, an old disk closes an open road again

**Status:** fixed

**Found by:** an independent tester, in `operator/old_disk_closes_a_road_again_after_ca_lost` and `load/ca_lost_brings_back_a_cleared_notice`

**How it showed.** The keepers that had a clearing lost their disks, and one that had missed it brought the closure back.

**Cause.** Only keepers had the clearing. And a notice has no figures, so it passed for a withdrawal, which a loss keeps.

**Fix.** [Every box now keeps all notices](../notices-at-every-box.md), so a clearing outlasts its keepers. If all its disks are lost, a box that returns after `ca lost` clears the earlier notices that the others lack.

**Cost.** A true notice that only such a box has is lost. If the old disk returns before `ca lost`, and no disk has the clearing, nothing can tell, and `--list` shows the notice.

**Test.** `test_a_box_that_was_away_through_a_loss_closes_no_road_again` and `test_a_loss_keeps_those_that_any_box_in_reach_still_has`, in `tests/deposits/test_notices_through_losses.py`.
