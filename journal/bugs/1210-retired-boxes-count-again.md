# 1210. After every disk is lost, boxes that were retired count again in spite of `--phones-know`

**Status:** partly fixed

**Found by:** the independent test of the fix of bug 1200

**How it showed.** Two boxes were retired, handed over and were switched off. After `--phones-know`, every other box lost its disk. `ca lost --all` then brought no receipts, and nothing said why.

**Cause.** That fix counts the earlier list until the next is settled, and only disks remember that it was. Before it, the command ended that list outright.

**Fix.** Two others now remember that the list was settled: each phone that has been online since, and the list itself after `ca publish --fleet`. See [Named disks](../named-disks.md).

**Cost.** As in [bug 1025](1025-late-receipts-after-list-changes.md).

**What failed.** Having `ca lost` end the list too was rejected on paper, since it says nothing of boxes that are cut off, and bug 1200 would be back. That fix stays,
because a revived erase is worse than a missing receipt.

**What is left.** A phone that slept through the retirement, or was itself restored, gets no receipt if the operator has not recorded it. `status` on the boxes names the command that mends it.

Proof: take a second run in which the old boxes were cut off before their retirement, and still vouch. The signed lists, the empty disks, that phone's files and its packets are the same in both.
A receipt in the second would be followed by the erased answer, so there is none in the first. Only another phone's word tells the runs apart, and then one lying phone could revive any rider's erased answers.

**A second reader's verdict.** The proof holds where no device in reach has heard that the list was settled. It fails where one has, so that case is open.
The promises are about crashes and cuts, and not about phones that lie. Nor need a phone be believed: the retired boxes could sign that they have heard, and any phone could carry that. This has not been tried.
An idle phone that ran all along is not covered either, since a box could have told it: see [bug 1025](1025-late-receipts-after-list-changes.md).

**Test.** `tests/deposits/test_remembered_lists.py`, and `tests/deposits/test_lost_disks.py::test_a_list_that_records_a_retirement_as_settled_outlasts_every_disk`. What is left is expected to fail in `tests/known/test_keepers_limits.py`.
