# 1861. Among over 64 boxes, restored ones let stale keepers vouch

**Status:** fixed

**Found by:** looking for other ways into [bug 939](939-quorum-of-an-older-list.md)

**How it showed.** A third of the boxes are cut off, with most of one zone's keepers, and the rest take a new list. Another third are restored to the old list, and join the first.
The stale keepers' disks make their table whole. It vouches for a poorer answer, and lacks any later erase. A restored box that has that table, or keeps no zone, then counts as one that has caught up.

**Cause.** Heartbeats have 64 bits to say which boxes have lost their disks. On a longer list a box cannot tell whether its quorum needs them.

**Fix.** Word of which boxes have lost their disks is now exact on any list. So a quorum that needs them counts no majority of disks, however long the list is.

**What failed.** Applying that rule to the 64 bits was rejected on paper. About 70 wiped boxes of 1,000 set two thirds of them. After a power cut every zone would then need `ca lost`, which drops all sleepers' deposits.

**Test.** `tests/deposits/test_lists_between.py::test_keepers_that_missed_a_long_list_do_not_vouch_with_restored_boxes`, with 66 boxes.
