# 1012. An edition's new zones could stay labelled for a lease

**Status:** fixed

**Found by:** the third independent test of the operator's tools, and that of the core

**How it showed.** The edition came during the upgrade, with a new list, or while the other of two boxes was dead for good.

**Cause.** Too few disks knew that those zones could have had no receipt.

**Fix.** A disk of 0.7.0 that was never wiped knows that too. The knowledge passes to a list that comes with the edition. And a new
zone needs no fellow if no two thirds have met since it came.

**Cost.** None.

**What failed.** The last rule at first held for any box, which could have been off while the zone had receipts. It is now only for one of
two. And two that were apart gave the zone two origins. An independent test of the fix found both.

**Test.** The tests named `a_zone_that_comes` in `tests/deposits/test_forgetting.py`, and one in `test_disks_of_0_7_0.py`.
