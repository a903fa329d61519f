# 616. A new register dropped deposits with no label

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After `--new-register`, sleepers' roads were a vouched `unknown`. A phone with a deposit in a vanished zone
never had all its receipts.

**Cause.** A new register counted as a network that had never had deposits. The phone kept withdrawing from a zone that no hub
had.

**Fix.** A new register is a loss, unless there were no deposits. A phone forgets the zones off its map once it has met hubs with
no newer map.

**Cost.** Every answer is labelled for a lease, or until `ca lost --all`.

**What failed.** Nothing.

**Test.** `tests/deposits/test_pasts.py::test_a_new_register_is_a_loss_unless_there_were_no_deposits`,
`tests/deposits/test_ledger.py::test_zones_that_a_new_register_lacks_need_no_receipt`.
