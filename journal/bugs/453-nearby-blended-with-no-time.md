# 453. A ferry with no free-flow time and a nearby answer of 520 s was given 2 s

**Status:** fixed

**Found by:** the independent test of the latest fixes

**How it showed.** A box knew the ferry at 08. Its labelled leg took 2.3 s at 07:00, and 86 s at 07:20. No release has this.

**Cause.** Hour 06 was filled from the map, with 0 s. With the fix of bug 449 that counted as 0.01 s, which outweighs any
real time in a blend by ratios.

**Fix.** That fix is undone, so bug 449 is open again.

**Cost.** That bug.

**What failed.** Nothing.

**Test.** `tests/model/test_blending.py::test_a_road_with_no_free_flow_time_keeps_a_nearby_hours_time`.
