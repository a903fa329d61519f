# 1211. `ca lost` has no effect on wiped boxes that have only just started

**Status:** open

**Found by:** the independent test of this release's fixes

**How it showed.** It reached four wiped boxes as soon as they were ready. Their zones stayed labelled, and `status` advised the same command. 3 s later it worked. 0.7.0 does the same.

**Cause.** A loss stays on the list for good, so a disk heeds only one that is later than its first quorum. Otherwise a box that is wiped next month would take it for word of that loss.

**Fix.** None. Running it again works.

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** `tests/known/test_keepers_limits.py::test_a_loss_that_is_declared_as_soon_as_the_boxes_run_ends_their_labels` is expected to fail.
