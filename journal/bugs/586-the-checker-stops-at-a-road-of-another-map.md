# 586. The checker stops at a road that only another map has

**Status:** open

**Found by:** the random schedules, with seed 942057

**How it showed.** The checker gave no report, but "sent_confidences.csv, row 105: no such context".

**Cause.** The fault is the lab's. The phone p8 and the box f9 each have a map that is not the world's, and f9 cannot lay one on the other for sure.
At 54.8 s p8 offers road 121, with the confidence that it published. On f9's map, road 121 lies 200 m from where p8 has it, and a new road, 164,
lies within 10 m. So f9 files the offer under both and marks it as in doubt, as it should. Such an offer only has poorer answers labelled.

The recorder writes what f9 and f5 pass on under their map's ids, without the mark. The checker reads every id as the world's, whose last road is 143.
With those two rows taken out of a copy of the run, the schedule passes.

**Fix.** None. To pass over unknown roads, or over offers in doubt, would weaken the check that nothing unpublished is sent.
The lab would have to record each node's whole map, and work out by itself which published offer such a row can stand for.

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** `tests/known/test_lab_limits.py`, expected to fail. It passes with no new road beside a driven one.
`python -m bench.schedules 942057` still fails.
