# 586. The checker stops at a road that only another map has

**Status:** fixed

**Found by:** the random schedules, with seed 942057

**How it showed.** The checker gave no report, but "sent_confidences.csv, row 105: no such context".

**Cause.** The fault is the lab's. The phone p8 and the box f9 each have a map that is not the world's, and f9 cannot lay one on the other for sure.
At 54.8 s p8 offers road 121, with the confidence that it published. On f9's map, road 121 lies 200 m from where p8 has it, and a new road, 164,
lies within 10 m. So f9 files the offer under both and marks it as in doubt, as it should. Such an offer only has poorer answers labelled.

The recorder writes what f9 and f5 pass on under their map's ids, without the mark. The checker reads every id as the world's, whose last road is 143.
With those two rows taken out of a copy of the run, the schedule passes.

**Fix.** No hub files an offer under another id than the one that it came with: the wire has [permanent ids](../editions-in-routing.md).

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** `tests/sim/test_schedules.py::test_a_run_is_judged_though_its_editions_have_roads_that_the_world_lacks`.
