# 190. While a map that moves a road rolls out, its old experts can hide a new one

**Status:** fixed

**Found by:** the fix of bug 165

**How it showed.** In simulation, one box of four had a map that moved a road by 100 m within its zone. Seven
phones with the old map knew the road, and an updated phone's answer was not given. No reply was for another
road, and no label was missing: all 300 questions were refused, as `hop_limit` or `expert_lost`.

**Cause.** Such a map goes to the boxes in batches, like one with new lengths. An offer names its road's length
but not its place, so old offers that come by an old agent fill the row. The cause ends with the last batch.

**Fix.** A rebuilt road has a [new permanent id](../editions-in-routing.md), and so a row of its own.

**Cost.** None.

**What failed.** A keeper was made to put an offer in doubt once its expert had replied `no_road`. That empties the
row, and the agents are told that its cut-off has fallen. On two seeds of six, 299 of 300 questions then had the new
phone's answer. On the other four the answers stopped again after 20 to 100 s, probably since keepers with the old map set the
cut-off anew. Good answers also stayed labelled for longer after a rollout, so that
`test_hubs_with_different_maps_label_until_all_have_had_one_for_long_enough` failed. It was not kept.

**Test.** `tests/sim/test_other_maps.py::test_experts_on_a_road_as_it_was_hide_none_on_the_road_as_it_is`.
