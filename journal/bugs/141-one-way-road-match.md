# 141. A road matched from the old map to the new but not back, and hubs vouched past its expert

**Status:** fixed

**Found by:** the independent test of routing's fixes

**How it showed.** With roads 4.9% shorter on the boxes' map, 72 of 72 replies were poor and vouched for, or
`unknown`.

**Cause.** The tolerance is a share of the sender's length. The expert that could not find the road said that
it had no answer, which corrected its offer.

**Fix.** A road that keeps its id and junctions is the same if either map's tolerance says so. Where a match
still goes one way only, the expert says `no_road`, its offer stands, and poorer answers are labelled.

**Cost.** None measured.

**What failed.** Queries then waited on each other's asks until their deadlines, so a keeper remembers
`no_road` for 5 to 11 s.

**Test.**
`tests/sim/test_other_maps.py::test_a_road_that_is_just_within_the_tolerance_one_way_is_the_same_both_ways`
and `test_an_id_that_names_another_road_there_is_refused`.
Its script passes on an installed build.
