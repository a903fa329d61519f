# 1210. After every disk is lost, boxes that were retired count again in spite of `--phones-know`

**Status:** open

**Found by:** the independent test of the fix of bug 1200

**How it showed.** Two boxes were retired, handed over and were switched off. After `--phones-know`, every other box lost its disk. `ca lost --all` then brought no receipts, and nothing said why.

**Cause.** That fix counts the earlier list until the next is settled, and only disks remember that it was. Before it, the command ended that list outright.

**Fix.** None. `ca retire --switched-off` for the old boxes mends it, and so does the end of their month. `status` on the boxes now names them, with that command.

**Cost.** None.

**What failed.** Having `ca lost` end the list too was rejected on paper, since it says nothing of boxes that are cut off, and bug 1200 would be back. That fix stays,
because a revived erase is worse than a missing receipt.

The boxes alone cannot do better. Had the old ones been cut off before their retirement, and still be vouching, the signed lists, the empty disks and the packets would all be the same.
Only a phone or the enrolment service could carry the word that the list was settled. That was not built: receipts would rest on a phone's word, and the service is not told.

**Test.** `tests/known/test_keepers_limits.py::test_receipts_come_after_a_loss_of_every_disk_though_old_boxes_were_merely_retired` is expected to fail.
