# 802. Wiped boxes with a shorter lease wait out only their own

**Status:** open

**Found by:** a reading of the rule for leases

**How it showed.** Two of three boxes are wiped and given a lease of 100 s, while the third is off and has missed an erase. It
returns after 270 s with the old lease, and serves the erased answer.

**Cause.** Nobody in their reach remembered the longer lease.

**Fix.** None. Giving the third box the new lease too turns the answer into a label.

**Cost.** None.

**What failed.** Always waiting three days would close it, but a network with deposits off now recovers in 250 s.

**Test.** `tests/known/test_keepers_limits.py`.
