# 604. Changing the lease revived erases and broke receipts

**Status:** fixed

**Found by:** the independent test of keepers, and the independent test of the operator's tools

**How it showed.** A shorter `deposit_s` made keepers forget withdrawals, and serve deposits past the lease. A longer one gave
receipts that did not hold. Turning deposits off hid running phones.

**Cause.** A keeper cut each record to its own lease, counted from now, and still confirmed it.

**Fix.** No keeper changes a record's end. What it may not serve it cuts down to confidences, which label. It waits out the
longest lease that it has heard of. See [Ends of records](../ends-of-records.md).

**Cost.** Sleepers' roads are labelled after a shorter lease, until they wake or their deposits lapse. Confidences stay on disk
that long.

**What failed.** A case with no witness remains: bug 802.

**Test.** `tests/deposits/test_lease_changes.py`.
