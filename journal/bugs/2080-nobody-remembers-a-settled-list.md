# 2080. No device in reach remembers that a list was settled

**Status:** limit

**Found by:** the repair of [bug 1210](1210-retired-boxes-count-again.md), of which this is the part with a proof

**How it showed.** One of two boxes was retired and switched off while every phone slept. The other lost its disk. A phone woke, and its erase got no receipt.

**Cause.** The earlier list counts until the next is settled, and every record of that was gone.

**Proof.** In the first run the old boxes hear of their retirement, and are switched off. In the second they were cut off just before it, with over a third of the old list, and serve the sleeper's deposit.
In both the other boxes then lose their disks, and the phone wakes beside them and erases. The signed lists, the empty disks, the phone's files and all packets on that side are the same.
The receipt is due in the first run. In the second, the erased answer would follow it.

This takes for granted that the old boxes go on serving sleepers when the rest are dead, as [bug 1600](1600-switched-off-but-only-cut-off.md) does. A second reader accepted the proof for this case. This wording of it has not been checked.

**What mends it.** `ca publish --fleet` after each change puts the fact in the signed list. Afterwards, `status` on the boxes names the command.

**Test.** `tests/known/test_keepers_limits.py::test_receipts_come_after_a_loss_of_every_disk_though_old_boxes_were_merely_retired` is expected to fail.
