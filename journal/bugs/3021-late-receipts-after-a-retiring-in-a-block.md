# 3021. Receipts wait for a box that has left, after another is retired behind a block

**Status:** open

**Found by:** 5,000 fresh schedules, in `965133 --most-boxes 12 --sick`

**How it showed.** Of three boxes one had left, and the other two were blocked from each other. One of those was retired, and two were added. Receipts were up to 17.5 s late, and came once the first box was back. No answer was wrong.

**Cause.** Not found. The seed shrinks to the leaving, the block and the retiring. The fault may be the judge's.

**Test.** Expected to fail: `test_receipts_do_not_wait_for_a_box_that_left_before_a_retiring` in `tests/known/test_fresh_schedules.py`.
