# 449. A trip's time leapt on the hour over a road whose free-flow time is 0

**Status:** fixed

**Since 0.6.0.** A time of 0 is blended in seconds, and is no ceiling on a nearby hour's time. The test below passes.

**Found by:** the independent test of the clients and connectors

**How it showed.** A two-road trip took 40 s at 06:59, with a label, and 77 s at 07:00. 0.5.0 does the same.

**Cause.** Times are blended by their ratios, so a leg that was filled with 0 s was not blended at all.

**Fix.** None.

**Cost.** None.

**What failed.** Counting 0 s as 0.01 s in a blend. That outweighed a nearby answer (453), and was undone.

**Test.** An expected failure: `tests/model/test_blending.py::test_a_road_with_no_free_flow_time_comes_to_meet_an_answered_hour`.
