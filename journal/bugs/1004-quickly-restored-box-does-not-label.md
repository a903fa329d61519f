# 1004. A box that was restored within 3 s did not label what it asked

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** It got vouched answers within its first 130 s. None was wrong.

**Cause.** A hub left that to the keepers, which had never missed it.

**Fix.** It labels for 130 s after losing its disk, as a phone does.

**Cost.** Those labels.

**What failed.** Nothing.

**Test.** `test_a_box_that_is_restored_before_it_is_missed_labels_what_it_asks` in `tests/deposits`.
