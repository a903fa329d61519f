# 766. With half of the boxes upgraded, nobody gets receipts

**Status:** partly fixed

**Found by:** the independent test of phones and upgrades

**How it showed.** With two of four boxes upgraded from 0.7.0, an erase had no receipt, `hivewise wait` failed, and `status`
advised `ca lost`.

**Cause.** Neither half has two thirds. A phone can join two sides by carrying their notes, but those bore the new protocol's
number, though they had not changed.

**Fix.** Notes have a number of their own, and `status` no longer gives that advice. No box vouches until all are upgraded, so
`hivewise wait` still fails between batches. The guide says to restart all boxes together. An upgraded box's `fleet` shows
a neighbour of the other release as running, with no report. One of 0.7.0 still calls it down.

**Cost.** None.

**What failed.** Vouching meanwhile would need both protocols in one release. Each half has offers that the other never hears of, so its labels are needed.

**Test.** `tests/deposits/test_handover.py::test_an_erase_has_its_receipt_while_half_of_the_boxes_run_0_7_0`,
`tests/known/test_keepers_limits.py`.
