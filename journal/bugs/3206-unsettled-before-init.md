# 3206. A box that has waited 130 s for `init` calls itself unsettled

**Status:** fixed

**Found by:** an independent tester, with twenty idle boxes

**Cause.** A steady box is unsettled while it has a table that is not whole, and before `init` none is. The lab waits for the boxes to settle before it calls `init`, so a network that took over 130 s to form waited for good.

**Fix.** That test applies only after `init`. It costs nothing.

**Test.** `test_boxes_that_wait_long_for_init_stay_settled` in `tests/scale/test_one_boxs_trouble.py`.
