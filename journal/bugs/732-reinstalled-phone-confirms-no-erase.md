# 732. On a large map a reinstalled phone confirms no erase for three days

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** On 3,136 zones each erase gave a `shared_until` three days off, though it had its receipt.

**Cause.** The sweep was capped at 2,500 zones, and the status owned up to the rest.

**Fix.** There is no cap, so a sweep ends: see [the ledger](../ledger.md). At first every new key then swept the whole
map, unless its certificate was its name's first. So a key's file now says when it was made, and a phone whose key is
under a day old only [probes](728-phone-reinstalled-on-its-first-day.md). A key that an app makes by other means still
sweeps.

**Test.** `test_she_does_so_in_a_city_of_any_size_and_through_a_restart` in `tests/deposits/test_withdrawals.py`, and
`test_a_phone_that_is_reinstalled_with_a_new_key_sweeps_no_zones` in `tests/deposits/test_real_nodes.py`.
