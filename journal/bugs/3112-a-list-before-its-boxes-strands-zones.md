# 3112. A list that comes before its boxes strands zones

**Status:** partly fixed

**Found by:** an independent tester, in `operator/adding_boxes_by_the_guide_strands_deposits`

**How it showed.** Two boxes became six by the guide, and the new ones were started 12 s after the list went out. 19 of 64 zones never became whole. The boxes asked for `ca lost`, which deleted those deposits.

**Cause.** A table took each new list for the one under which it was last whole, though the new boxes had yet to start. Once it lost its quorum, or restarted, no handover was in sight.
And a box that cannot be sure of being new, as after a day or a renewal, counted as blank only in a handover. So half of the keepers were sound, and the rest counted for nothing.

**Fix.** [Two rules](../growth-and-loss.md).

- Only a settled list moves `whole_list`, and a former keeper holds its table until the list that took it away is settled.
- A box whose credentials show no earlier run counts as blank beside sound tables at any age, as it did on its first day, but only while the keeper hears every listed box.

**Cost.** A retired box runs until two thirds have heard of its retirement. Assumption 8 of `spec/` now holds for a box of any age. It needs sound keepers that were down for the whole life of the earlier disk.
An erase that had its receipt is then served again with no label, where 0.9.0 refused unless the box was under a day old. Every box that knew it must have been down as it started.
Hearing them all again does not prevent that, since they are heard before they have told it. `tests/deposits/test_reinstalled_boxes.py` shows it, and six of its cases are expected to fail.

**What failed.** The first rule alone, where the old boxes can settle the list by themselves, as when four become six, and then restart.

**What is left.** A new box that loses power between its first start and its first write looks like one that was wiped. Its credentials show a run, and its disk is empty.

**Test.** `tests/deposits/test_growth_and_loss.py`, and `Pasts` in `spec/`, which now also claims that a zone recovers.
