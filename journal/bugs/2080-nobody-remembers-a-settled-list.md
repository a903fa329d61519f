# 2080. No device in reach remembers that a list was settled

**Status:** open

**Found by:** the repair of [bug 1210](1210-retired-boxes-count-again.md)

**How it showed.** One of two boxes was retired and switched off while every phone slept. The other lost its disk. A phone woke, and its erase got no receipt.

**Cause.** The earlier list counts until the next is settled, and every record of that was gone.

**Proof.** In the first run the old boxes hear of their retirement, and are switched off. In the second they were cut off just before it, with over a third of the old list, and serve the sleeper's deposit.
In both the other boxes then lose their disks, and the phone wakes beside them and erases. The signed lists, the empty disks, the phone's files and all packets on that side are the same.
The receipt is due in the first run. In the second, the erased answer would follow it.

This takes for granted that the old boxes go on serving sleepers when the rest are dead, as [bug 1600](1600-switched-off-but-only-cut-off.md) does. A second reader accepted the proof for this case.

**What mends it.** `ca publish --fleet` after each change puts the fact in the signed list. Afterwards, `status` on the boxes names the command.

**A third reader's verdict.** The proof fails, just where that of bug 1600 does, so this is open. The two runs do look alike to the phone's side, and the receipt is due in the first.
But no promise makes the old boxes serve a sleeper in the second. They could label once they have under two thirds, and stop after 3 minutes, and the receipt would then be safe.
That is the attempt which bug 1600 records, and it loses every sleeper's answers in any such outage. So this is the same trade-off, and both stand or fall together.

**What any design must give up.** Take any run 1 in which this bug shows: the receipt is due on side N, and no device there holds any record that the earlier list has ended.
Let F be all the other boxes of that list. They are over a third of it, or the receipt would have come.

- In run 2, F is cut off just before the new list is signed, and runs on. N then holds no such record either, and loses the same disks. So it has the same files and packets when the phone erases, and a design that mends this bug gives the receipt.
- In run 3, N and the phone die at the moment of that cut. F has the same inputs as in run 2.

F must drop the erased answer in run 2, and so drops every sleeper in run 3, which is a mere outage. So a design has this bug, or loses its sleepers whenever the boxes that a later list might keep are dead.
As for bug 1600, the promises allow the second, so no proof can show more.
One sentence would end it: "No receipt is due while no device in reach knows that an earlier list has ended."

**A fourth reader's verdict.** It holds as a trade-off where every box of N has lost its disk, and every phone there slept through the change. It does not hold for any run 1.
A device that ran through the change and kept its files may have heard F after the signing, which it cannot in run 2. Today it keeps no record of that, but another design could. The bug stays open.

**Test.** `tests/known/test_keepers_limits.py::test_receipts_come_after_a_loss_of_every_disk_though_old_boxes_were_merely_retired` is expected to fail.
