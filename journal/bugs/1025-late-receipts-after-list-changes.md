# 1025. Receipts are late after some changes of the list

**Status:** open

**Found by:** the random schedules, with 20854, `24159 --deposit-s 0` and `24289 --deposit-s 0`

**How it showed.** In 20854, 28 receipts were late, though phones reached three of the four listed boxes. The other two had over 100 boxes, and several new lists in the 10 s before a receipt was due.

**Cause.** There are two. In 20854 a box of five had been retired. The three were then restored to backups from before that, and the fourth was blocked. None knew that the new list had been
[settled](../late-receipts.md), so they waited for two thirds of the old one.

And a list is settled only by an epoch in which every hub that is heard holds just that list. In stories with 6 and 20 boxes, a new list every 2 s delayed no receipt. One every half second
stopped them all, and one a second did in half of the stories. The two large seeds were not traced to that, and have no late receipt since other changes.

**Fix.** None. The first has none: take a run in which the other two boxes never heard of the new list, and are cut off. They are two of five, so they vouch. The three have the same files and
packets in both runs, and a receipt from them would there be followed by the erased answer.

**Cost.** None.

**What failed.** Phones could tell restored boxes what was settled, but one that slept meanwhile knows no more, and any phone could lie. For the second, nothing was built. A receipt beside hubs with
another list is what the model check's clause on agreed lists rules out.

**Test.** `tests/known/test_late_receipts.py::test_every_box_in_reach_is_restored_to_before_a_retirement` and
`tests/known/test_keepers_limits.py::test_a_receipt_comes_though_new_lists_keep_coming` are expected to fail.
