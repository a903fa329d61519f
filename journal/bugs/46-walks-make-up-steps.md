# 46. Two walks let one drive move an answer, and walks swelled `count`

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Four of five answers moved by one drive. Six drives and 42 walks had a `count` of 48.

**Cause.** Walks were taken out after the test for a step, and after counting.

**Fix.** They are taken out first. That also parts one or two drives from walks, which were mixed before. A
cell keeps them, so a corrected map still brings them back.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_walks_make_up_no_step`, `test_walks_are_not_counted_behind_a_time`
and `test_too_few_drives_among_walks_are_not_mixed_with_them`. Its scripts pass on an installed build.
