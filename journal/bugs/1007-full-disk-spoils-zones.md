# 1007. A full disk and a power cut lost every sleeper's answers

**Status:** fixed

**Found by:** the third independent test of the operator's tools

**How it showed.** One of two boxes was full while a rider added trips. After a power cut no zone became whole.

**Cause.** A replaced row was blotted out, which made the disk unsound.

**Fix.** It is overwritten with its own withdrawal, or with its confidences alone. Either still outbids all that the row replaced.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/deposits/test_shelf.py::test_a_withdrawn_figure_leaves_a_full_disk_and_the_other_rows_stay`.
