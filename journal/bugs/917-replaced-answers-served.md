# 917. A phone that reaches only boxes that it has not heard of leaves its old answers in service

**Status:** open

**Found by:** the random schedules, with `80117 --sleep`

**How it showed.** Keepers served 18 answers that their phones had replaced.

**Cause.** Two boxes were added, and a phone was then blocked from all the others. It was restored from a backup that knew only those, so it had no address that worked until the block ended. That is [bug 86](86-box-never-heard-of.md), for changes in place of offers. Its status says all along how long the old answers may be served.

**Fix.** None yet. A new box that had a link to that phone could call it, and a phone with an enrolment service asks that for seeds.

**Cost.** None.

**What failed.** Nothing was built.

**Test.** `tests/known/test_untold_changes.py`
