# 932. An idle phone takes 70 s to hear that a box has moved

**Status:** open

**Found by:** [the second reading of the fault stories](../retold-stories.md)

**How it showed.** A box moves, and 43 s later an idle phone is blocked from all the others. Its better answer is missed with no label. In 0.6.0 it knew by then. A revocation takes as long to reach it.

**Cause.** It checks in once a minute, to let its radio rest. One move in 65,536 also leaves the roster's digest of 16 bits unchanged.

**What failed.** No fix was tried. Checking in more often would cost radio time.

**Test.** `tests/known/test_assumptions.py::test_an_idle_phone_knows_of_a_box_that_moved_43_s_ago` is expected to fail. The digest's case has no test.
