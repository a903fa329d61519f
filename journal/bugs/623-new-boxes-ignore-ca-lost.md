# 623. Replacement boxes ignored `ca lost`

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** With both boxes replaced as the guide says, the labels stayed.

**Cause.** The word counted only on a disk that had had a quorum under an earlier list.

**Fix.** A loss is a beginning, from which blank tables count. See [Blank tables](../blank-tables.md).

**Cost.** None known.

**What failed.** Nothing.

**Test.** `tests/deposits/test_standing.py::test_boxes_that_replace_all_the_others_heed_it`.
