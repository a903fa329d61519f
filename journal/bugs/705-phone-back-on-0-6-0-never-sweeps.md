# 705. A phone that goes back to 0.6.0 and is upgraded again never sweeps

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** Its erase was confirmed, and what it had deposited in between was still served.

**Cause.** Any router's memory was taken to show that nothing had been lost, even one from a release with no deposits.

**Fix.** Only a memory that this release can read shows that. So every device that comes from 0.6.0 sweeps once, on a
guess, which keepers need not store.

**Test.** `test_a_phone_that_went_back_to_a_release_with_no_ledger_withdraws_what_it_had_deposited` in
`tests/deposits/test_ledger.py`.
