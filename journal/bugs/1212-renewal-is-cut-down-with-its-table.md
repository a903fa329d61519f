# 1212. A renewal at a box with another origin can end a deposit

**Status:** open

**Found by:** the random schedules, with `22295 --most-boxes 40 --sleep`

**How it showed.** A phone renewed an unchanged deposit at a box that was alone, and then slept. After the heal only a label was left of it, though its earlier record had a receipt.

**Cause.** A table that takes a whole fellow's [origin](../origins.md) cuts all of its deposits down. The other keepers fetch the cut record, whose higher number replaces their figures.

**Fix.** None. The deposit comes back when its phone next runs.

**Cost.** None.

**What failed.** Nothing was tried. Sparing the records that their phones have sent in this run is the next idea. It needs a check that no later erase can have been forgotten.

**Test.** `tests/known/test_keepers_limits.py::test_a_renewal_at_a_box_with_another_origin_does_not_end_the_deposit` is expected to fail.
