# 194. An unchanged road got the other direction's answer when roads beside it were split

**Status:** fixed

**Found by:** the independent test of the fixes for maps and calendars

**How it showed.** A new map split a road at each end of a 20 m crossing. A rider with the old map got 71.9 s
for the 8 s direction, vouched for.

**Cause.** The fix of bug 140 let the roads at a street's ends overrule even junction ids that had been kept,
and took a parallel road at the other end for the one that had gone.

**Fix.** Kept junction ids decide. Otherwise a road at one end must match within a third of the street's length.

**Cost.** None.

**What failed.** Nothing.

**Test.**
`tests/sim/test_other_maps.py::test_an_unchanged_crossing_keeps_its_direction_when_the_roads_at_its_ends_are_split`.
