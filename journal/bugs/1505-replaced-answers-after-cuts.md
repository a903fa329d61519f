# 1505. Replaced answers are used for over 10 s in four schedules

**Status:** open

**Found by:** [5,000 fresh schedules](../last-checks-of-0-8-0.md)

**How it showed.** In 950774 and in 952829 with `--sleep`, a consensus pooled an opinion that had been replaced. In 954451 and 955109, with `--sleep --routes`, which adds erases, a keeper also served such a deposit. All have `--most-boxes 20`.

**Cause.** Not traced. 950774 shrinks to three overlapping cuts among three boxes and two willing phones.

**Fix.** None.

**Cost.** None.

**What failed.** No fix was tried.

**Test.** `tests/known/test_fresh_schedules.py::test_no_replaced_answer_is_pooled` is expected to fail.
