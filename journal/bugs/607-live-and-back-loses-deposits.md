# 607. Turning `live` on and off loses a phone's deposits

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** With no receipt between the two calls, all 12 roads of a running phone became an unlabelled
`unknown`.

**Cause.** The next router trusted the deposit's saved receipt, though a live record had replaced that deposit.

**Fix.** A record on other terms is sent only after [the ledger](../ledger.md) has voided the zone's receipt on the
disk.

**Test.** `tests/deposits/test_ledger_machine.py`.
