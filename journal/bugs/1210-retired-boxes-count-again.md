# 1210. After every disk is lost, boxes that were retired count again in spite of `--phones-know`

**Status:** fixed

**Found by:** the independent test of the fix of bug 1200

**How it showed.** Two boxes were retired, handed over and were switched off. After `--phones-know`, every other box lost its disk. `ca lost --all` then brought no receipts, and nothing said why.

**Cause.** That fix counts the earlier list until the next is settled, and only disks remember that it was. Before it, the command ended that list outright.

**Fix.** Two others now remember that the list was settled: each phone that has been online since, and the list itself after `ca publish --fleet`. See [Named disks](../named-disks.md).

**Cost.** As in [bug 1025](1025-late-receipts-after-list-changes.md).

**What failed.** Having `ca lost` end the list too was rejected on paper, since it says nothing of boxes that are cut off, and bug 1200 would be back. That fix stays,
because a revived erase is worse than a missing receipt.

**A box's signed word.** A phone was at first believed only for its own receipts, since one lie could otherwise revive any rider's erase. A second reader pointed out that it need not be believed.
After boxes come or go, it now keeps a box's signature on the settled list's number, with that box's certificate. Any box that knows less takes that as true for every phone, if the signer is on its list and not revoked.
The list, the certificate and the signature are under 3 kB, fetched once.

With over 100 boxes the word comes without the list, in the phone's next view. No idle phone is called for it, since such a list changes daily. That costs a phone up to 800 bytes for each list that it sees settled.
If no device in reach knows, no word can be had: see [bug 2080](2080-nobody-remembers-a-settled-list.md).

**Test.** `tests/deposits/test_remembered_lists.py`, `tests/secure/test_list.py::test_only_a_listed_box_is_believed_that_a_list_is_settled`, and `tests/deposits/test_lost_disks.py::test_a_list_that_records_a_retirement_as_settled_outlasts_every_disk`.
The long list there is a short one with the threshold lowered.
