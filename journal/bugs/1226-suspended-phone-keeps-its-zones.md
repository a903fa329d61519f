# 1226. A suspended phone's disk goes on naming the zones that it has withdrawn from

**Status:** fixed

**Found by:** the independent test of the fixes to routing, as a lead from reading

**How it showed.** The ledger's rows outlasted the receipts, and a restart, for as long as the phone was suspended.

**Cause.** A router forgets a withdrawn zone three minutes after its receipt. A suspended phone's has left by then.

**Fix.** It deletes those rows as it leaves, if every withdrawal has its receipt.

**Cost.** One write.

**What failed.** Nothing.

**Test.** `tests/deposits/test_suspended_ledgers.py`
