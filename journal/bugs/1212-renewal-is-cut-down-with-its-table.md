# 1212. A renewal at a box with another origin can end a deposit

**Status:** fixed

**Found by:** the random schedules, with `22295 --most-boxes 40 --sleep`

**How it showed.** A phone renewed an unchanged deposit at a box that was alone, and then slept. After the heal only a label was left of it, though its earlier record had a receipt.

**Cause.** A table that took a whole fellow's [origin](../origins.md) cut all of its deposits down. The other keepers fetched the cut record, whose higher number replaced their figures.

**Fix.** It first reads the fellow's pages to their end, and spares a deposit if that origin has the device's figures under a number that is no higher.
Those were sent after the origin began, so it cannot have forgotten an erase that is later still. No message has changed.

**Cost.** A table gives way at the fellow's last page, and no longer at the first.

**What failed.** Sparing what a phone has sent in this run was rejected on paper. The box may have been cut off since before the forgotten erase, and clocks cannot tell, since the origin's may be wrong.
So was keeping the earlier figures in place of a cut record, which may be a change.

**Test.** `tests/deposits/test_forgetting.py::test_a_deposit_outlasts_its_renewal_at_a_box_with_another_origin`. The test after it fails if an older deposit is spared too.
