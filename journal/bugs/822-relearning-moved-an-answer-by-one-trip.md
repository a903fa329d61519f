# 822. A later journey, or a pause told later, moved an answer by one trip

**Status:** fixed

**Found by:** the independent test of the model, with 668

**How it showed.** An interval went from 47.7 to 78.6 s to 57.1 to 64.4 s, with no erase.

**Cause.** Only a change of calendar guarded the step when a road was learned again.

**Fix.** So does a change of a row's hour, mode, pause or journey. New trips on such a road have it learned again, so the correction comes with the next step. An erase drops the guard.

**Cost.** Up to two trips go on counting where they were until then, beside two new ones that may wait. On a road with over 2,000 rows they stay until it is next learned again.

**Test.** `tests/store/test_joined_roads.py::test_a_journey_elsewhere_in_the_same_hour_moves_no_answer`, and the two tests before it.
