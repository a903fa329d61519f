# 165. Offers from phones with the old map hold back an updated phone's

**Status:** open

**Found by:** the independent test of routing's later fixes

**How it showed.** A new map made some streets one-way. Seven phones with the old map knew the direction that
had gone, and an updated phone that knew the other was not heard.

**Cause.** The fix of bug 140 files an offer in doubt under each road that it may be. Six such offers fill the
road's row, though none can be used, and the cut-off then holds back poorer ones.

**Fix.** None yet. An offer in doubt should have answers labelled and yet not count toward a cut-off, which
needs a mark on it in reports.

**Cost.** None.

**What failed.** Nothing was built. The fix of 140 stays, since that bug gave poor answers with no label.

**Test.** `tests/sim/test_other_maps.py::test_offers_in_doubt_hold_back_no_offer_that_can_be_used` is expected
to fail.
