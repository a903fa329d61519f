# 766. With half of the boxes upgraded, nobody gets receipts

**Status:** partly fixed

**Found by:** the independent test of phones and upgrades

**How it showed.** With two of four boxes upgraded from 0.7.0, an erase had no receipt, `hivewise wait` failed, and `status`
advised `ca lost`.

**Cause.** Hubs of different protocols do not work together, so neither half has two thirds.

**Fix.** `status` no longer gives that advice, and the guide says to restart all boxes together. Receipts still wait, and `fleet`
calls the other half down.

**Cost.** None.

**What failed.** Counting the other half would need both protocols in one release.

**Test.** `tests/deposits/test_handover.py::test_nor_does_one_whose_fellows_have_yet_to_be_upgraded`,
`tests/known/test_keepers_limits.py`.
