# 140. Offers for roads in doubt were dropped in silence, and hubs vouched past them

**Status:** partly fixed

**Found by:** the independent test of routing's fixes

**How it showed.** With new junction ids on two-way streets, or a new origin on an even grid, 36 of 36 replies
were poor and vouched for, or `unknown`. 0.5.0 answered them.

**Cause.** [The fix for other maps](11-old-map-answers-for-another-road.md) left out what it could not place.
The stories that would have shown it had been given a grid of varied lengths.

**Fix.** The id is believed where place and length agree and the landmarks show that ids were kept, and on a
map that has only moved, by a checksum of every id, junction and length. An offer that is still in doubt is
filed under each road that it may be. It gives no answer there, and poorer ones are labelled. The stories'
grid is even again.

**Cost.** A field of the wire. A map that swaps a street's two ids and also renames its junctions cannot be
told from one that only renames them.

**What failed.** Two stories' larger map gave other roads the same ids, so they expected another road's
answer. It now only adds roads, and a new story has the old one refused or labelled.

**Test.**
`tests/sim/test_other_maps.py::test_a_street_with_two_directions_keeps_its_expert_under_new_junction_ids` and
`test_on_a_grid_that_is_numbered_afresh_roads_are_refused_or_labelled`, and `tests/sim/test_hidden_offers.py`.
`test_directions_that_swap_ids_under_new_junction_ids_are_not_mistaken` is expected to fail.
Its script passes on an installed build.
