# 3120. A box that waits for retired boxes names none

**Status:** fixed

**Found by:** an independent tester, in `operator/box_names_no_retired_box_that_it_waits_for`

**How it showed.** Two boxes replaced two others. Every answer was then labelled, and `status` named no box and gave no remedy.

**Cause.** A quorum counts every list that a phone may still hold. The box named only the missing hubs of the present one, and warned only if receipts were held up.

**Fix.** It names the absent hubs of every list that counts. If those alone cost it its quorum, it warns, and gives `--phones-know` and `--switched-off`.

**Cost.** None.

**What failed.** Nothing.

**Test.** `test_boxes_name_the_retired_hubs_that_they_wait_for_and_a_step_that_ends_it` in `tests/deposits/test_growth_and_loss.py`.
