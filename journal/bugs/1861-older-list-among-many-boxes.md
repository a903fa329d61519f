# 1861. Among over 64 boxes, restored ones let stale keepers vouch

**Status:** open

**Found by:** looking for other ways into [bug 939](939-quorum-of-an-older-list.md)

**How it showed.** A third of the boxes are cut off, with most of one zone's keepers, and the rest take a new list. Another third are restored to the old list, and join the first.
The stale keepers' disks make their table whole. It vouches for a poorer answer, and lacks any later erase. A restored box that has that table, or keeps no zone, then counts as one that has caught up.

**Cause.** Heartbeats have 64 bits to say which boxes have lost their disks. On a longer list a box cannot tell whether its quorum needs them.

**Fix.** None yet. On a list of up to 64 seats such a quorum counts no majority of disks.

**What failed.** Both were rejected on paper, and neither is a proof.

- The same rule on any list. About 70 wiped boxes of 1,000 set two thirds of the bits. After a power cut every zone would then need `ca lost`, which drops all sleepers' deposits.
- A bit for each seat. It doubles an epoch's seats, and a heartbeat of a long list already fills its packet. It could be sent in pieces, as the seats are.

**Test.** `tests/known/test_keepers_limits.py`, expected to fail. It has 9 boxes, and lowers the 64 to 8.
