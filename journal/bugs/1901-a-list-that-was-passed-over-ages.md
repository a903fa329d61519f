# 1901. A list that was passed over gets a quorum when phones leave the one before

**Status:** open

**Found by:** the repair of [bug 1900](1900-a-list-between-had-a-quorum.md)

**How it showed.** Three boxes were joined by four, which were then cut off. The three were restored to before that, and settled a list that retired the four. Phones still used the first list, so the four had no quorum.
The four's calendars then ended the first list, as they do after a month. They vouched for a poorer answer than one with a receipt.

**Cause.** The four know that their list is settled, and the three do not. Time alone then gives the four a quorum, after the three have ceased to count that list.
The cut must last until the month ends. An erased answer could return too, if the cut began within a lease of that. That was not run.
With a block one way in place of the restore, the four got a quorum too, but their tables were not whole, and they labelled.

**Fix.** None. `ca publish --fleet` after the four have joined records that their list is settled, and every later list then tells the three.

**What failed.** Counting two thirds on every list since the settled one was built. It stops receipts for good after a box is enrolled and never runs, which is far more common. See bug 1900.
Two more were weighed on paper. A side could leave an earlier list only once two thirds are known to know that the next is settled, but a restore undoes that knowledge.
Or it could leave one only when a signed list says so, but then a network whose operator forgets that command has no quorum once its first boxes are gone.

**Test.** `tests/known/test_lists.py::test_a_side_whose_list_was_passed_over_does_not_vouch_a_month_later` is expected to fail.
