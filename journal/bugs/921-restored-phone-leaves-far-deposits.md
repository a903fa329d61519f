# 921. On a map of over 2,500 zones, a restored phone's far deposits stay

**Status:** fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** They were served for up to three days.

**Cause.** The sweep was capped, for what it costs the keepers.

**Fix.** There is no cap. See [the ledger](../ledger.md) for the cost.

**Test.** `test_a_restored_device_that_is_asked_live_withdraws_from_far_zones_too` in `tests/deposits/test_ledger.py`.
