# 1211. `ca lost` has no effect on wiped boxes that have only just started

**Status:** fixed

**Found by:** the independent test of this release's fixes

**How it showed.** It reached four wiped boxes as soon as they were ready. Their zones stayed labelled, and `status` advised the same command. 3 s later it worked. 0.7.0 does the same.

**Cause.** A loss stays on the list for good, so a disk heeded only one that was later than its first quorum. Otherwise a box that is wiped next month would take it for word of that loss.

**Fix.** A loss holds for the disks that it names, whenever it reaches them. See [Named disks](../named-disks.md).

**What failed.** A list's number is the time of its signing, so a disk was made to heed a loss that was signed since it started, within 130 s (`fd91c541`, `240cb170`). That passed on real processes.
But boxes whose clocks are slow by just the age of an old loss took it for a new one, and vouched without the lost deposits. The contract lets clocks be wrong, and a missing label is worse than a command that must be repeated, so it was undone.

Heeding any loss that arrives after the start was rejected on paper. Boxes that come back with old credentials are given last month's list in their first seconds too. The packets are the same in both cases.

**Test.** `tests/deposits/test_lost_disks.py::test_a_loss_that_is_declared_as_soon_as_the_boxes_run_ends_their_labels`.
