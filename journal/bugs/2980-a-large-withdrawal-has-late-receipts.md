# 2980. A withdrawal from very many zones has late receipts

**Status:** open

**Found by:** the script of [bug 671](671-many-zones-flood-their-own-link.md), with the van's status read five times a second

**How it showed.** A van with 40,000 roads, in about 17,000 zones, stops sharing over city links. Among five real boxes its last receipt came after 9.9 s on four cores, and after 10.3 s on two. Ten are promised.
Neither run had an answer left after 15 s. On two crowded cores 10 of 200 roads did, with no label.
A simulated van with a road in each of 40,000 zones has its last receipt from one box after 21.5 s. Until a zone has its receipt, the van's status says that its answers may still be served.

**Cause.** Each zone's withdrawal is a record of its own, and about 2,000 go out in a second. The processor is not the limit: after the first two seconds no real node used half a core.
We infer that the link's rate under loss is, or [the pacer's](../pacing.md) window. That was not traced.

**Fix.** None yet. One record for all zones would tell keepers which aliases belong together.

**Test.** `tests/known/test_large_withdrawals.py` is expected to fail.
