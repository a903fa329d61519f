# 1017. A wiped box's wrong clock can cut deposits down after a power cut

**Status:** open

**Found by:** the independent test of the fix of bug 1010

**How it showed.** Of three boxes one was wiped and a lease fast, and another started 12 s late. The sleeper's deposit left only a
label.

**Cause.** That fix counts a wiped box's clock toward the doubt when the disks are no majority. Nothing takes the doubt back once they
are.

**Fix.** None.

**What failed.** Leaving that clock out is bug 1010, which deletes deposits with no label. Withholding the figures until the doubt is
settled was not tried.

**Test.** `tests/known/test_keepers_limits.py::test_a_wiped_boxs_fast_clock_ends_no_deposit` is expected to fail.
