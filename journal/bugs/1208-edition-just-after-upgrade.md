# 1208. An edition that comes within seconds of the upgrade can stay labelled for a lease

**Status:** open

**Found by:** the fourth independent test of the operator's tools

**How it showed.** Five boxes were upgraded from 0.7.0, and an edition was copied 2 s later. Its 14 new zones never became whole. With 20 s between, they did.

**Cause.** The fix of bug 1012 holds for disks that 0.7.0 knew to be their box's first, and these it did not. Any other must first have a quorum on this release in
which no hub has a newer map, since the box's earlier disk may have saved an erase in those zones.

**Fix.** None. `ca lost` for the new zones ends the labels.

**Cost.** None.

**What failed.** Two rules were rejected on paper, since each could revive an erase. Trusting every disk that had a quorum on 0.7.0 trusts one that was wiped just
before. Noting the quorum before the disk is read takes zones that 0.7.0 had yet to fill for new.

**Test.** `tests/known/test_keepers_limits.py::test_an_edition_that_comes_with_the_upgrade_is_whole` is expected to fail.
