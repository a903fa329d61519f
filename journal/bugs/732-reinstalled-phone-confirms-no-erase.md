# 732. On a large map a reinstalled phone confirms no erase for three days

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** On 3,136 zones each erase gave a `shared_until` three days off, though it had its receipt.

**Cause.** The sweep was capped at 2,500 zones, and the status owned up to the rest.

**Fix.** There is no cap, so the sweep ends: see [the ledger](../ledger.md). A new key still sweeps needlessly, since
its certificate does not say that it is new.

**Test.** `test_she_does_so_in_a_city_of_any_size_and_through_a_restart` in `tests/deposits/test_withdrawals.py`.
