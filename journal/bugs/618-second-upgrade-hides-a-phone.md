# 618. Going back to 0.6.0 and upgrading again hid a running phone

**Status:** partly fixed

**Found by:** the independent test of the operator's tools

**How it showed.** The boxes vouched for `unknown`, while the phone trusted its old receipt.

**Cause.** A folder of 0.6.0 is taken as proof that there were never deposits.

**Fix.** Such a box tells phones when it was upgraded, and they deposit again what they sent before then. Sleepers' lost deposits
still have no label, and phones of 0.7.0 ignore that word. `ca lost --all` covers both.

**Cost.** One field in a `View`.

**What failed.** The second upgrade starts from the very files of the first. Labelling both would cost every upgrade three days.

**Test.** `tests/deposits/test_ledger.py::test_a_phone_deposits_again_what_its_hub_says_may_be_gone_and_only_once`,
`tests/known/test_keepers_limits.py`.
