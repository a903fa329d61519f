# 610. A wiped live device stays in `consensus` on a large map

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** On 576 zones it was pooled for 195 s, with no `shared_until`.

**Cause.** It swept only 500 zones.

**Fix.** There is no cap: see [the ledger](../ledger.md).

**Test.** `test_a_restored_device_that_is_asked_live_withdraws_from_far_zones_too` in `tests/deposits/test_ledger.py`.
