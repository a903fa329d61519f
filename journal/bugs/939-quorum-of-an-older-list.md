# 939. Boxes that go back to an older list vouch without the rest

**Status:** open

**Found by:** the assumptions of [the model checker](../../spec/README.md)

**How it showed.** Four boxes grow to ten while one is cut off. Another is restored from a backup that has the old list, and joins that one. Minutes later they give a poor answer with no label, though a better offer has a receipt. That is with deposits off, on 4 seeds of 4. With deposits on, the same story lacked no label.

**Cause.** The two are over a third of the only list that they know. The rule also assumes that no third of the hubs stays cut off for a month while the list changes, and that no hub's clock is [a month ahead](63-first-box-needed.md).

**What failed.** No fix was tried.

**Test.** `tests/known/test_assumptions.py::test_a_restored_box_does_not_vouch_with_one_that_missed_a_new_list` is expected to fail. The two cases that take a month have no test.
