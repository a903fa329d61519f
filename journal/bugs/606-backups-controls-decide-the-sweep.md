# 606. A backup's controls decide what a restored phone withdraws

**Status:** fixed

**Found by:** the independent test of the keepers, and that under load

**How it showed.** With a backup made while suspended, 12 of 12 erased answers stayed. With one made while `live`, 10 of
20 did, on 900 zones.

**Cause.** A suspended node joined only if its old disk named a zone, and a live one swept 500 zones for 250 s.

**Fix.** A lost past counts as three days of deposits in every zone, whatever the controls are now. A suspended node
asks [the ledger](../ledger.md) whether it must join, and keeps no account of its own.

**Test.** `tests/deposits/test_ledger_machine.py`, and
`test_a_restored_device_that_is_asked_live_withdraws_from_far_zones_too` in `tests/deposits/test_ledger.py`.
