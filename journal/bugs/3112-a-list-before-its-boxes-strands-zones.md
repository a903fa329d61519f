# 3112. A list that comes before its boxes strands zones

**Status:** partly fixed

**Found by:** an independent tester, in `operator/adding_boxes_by_the_guide_strands_deposits`

**How it showed.** Two boxes became six by the guide, and the new ones were started 12 s after the list went out. 19 of 64 zones never became whole. The boxes asked for `ca lost`, which deleted those deposits.

**Cause.** A table took each new list for the one under which it was last whole, though the new boxes had yet to start. Once it lost its quorum, or restarted, no handover was in sight.
And a box that cannot be sure of being new, as after a day or a renewal, counted as blank only in a handover. So half of the keepers were sound, and the rest counted for nothing.

**Fix.** [Only a settled list moves `whole_list`](../growth-and-loss.md), and a former keeper holds its table until the list that took it away is settled.

**Cost.** A retired box runs until two thirds have heard of its retirement.

**What failed.** To count a box with unused credentials as blank at any age. That left no zone stuck, but an independent reader showed that it brings back erased answers, even if it is done only while every box is heard. It was undone, and `tests/deposits/test_reinstalled_boxes.py` keeps the story.

**What is left.** A power cut after the list is settled, and before a zone's new keepers are whole, still strands the zone. Two of the test's 12 seeds show that, and are expected to fail. Seven did in 0.9.0.
So does schedule 26040, of the new range with growth: five boxes settle a list of seven and restart, and the two new ones start later. It is listed as expected to fail, though that list is otherwise only for lateness and for the cap on one box.
And a new box that loses power between its first start and its first write looks like one that was wiped. Its credentials show a run, and its disk is empty.

**Test.** `tests/deposits/test_growth_and_loss.py`, and `Pasts` in `spec/`, which now also claims that a zone recovers.
