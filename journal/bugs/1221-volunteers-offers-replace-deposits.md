# 1221. The offers that a volunteer was given replace a phone's deposits

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** A phone with receipts was briefly served by a volunteer, found a box again, and fell asleep at once. All 36 questions were then refused as `expert_lost`. 0.7.0 did not do this.

**Cause.** A fix for [bug 967](967-late-receipts.md) hands a new entry all the records that are under way. Those made for a volunteer have no figures, and higher numbers than the deposits. The real ones followed only 0.2 s later.

**Fix.** A box is given no offers from a batch that was made for a phone. It still gets the withdrawals.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/deposits/test_hearsay.py::test_the_offers_that_a_volunteer_was_given_do_not_replace_deposits_at_a_box`
