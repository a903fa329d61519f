# 165. Offers from phones with the old map held back an updated phone's

**Status:** fixed

**Found by:** the independent test of routing's later fixes

**How it showed.** A new map made some streets one-way. Seven phones with the old map knew the direction that
had gone, and an updated phone that knew the other was not heard. Queries spent their hops on asking those
phones, which refused. The same happened while a map with new lengths went to the boxes in batches.

**Cause.** The fixes of bugs 140 and 142 passed on offers that a keeper could not use, and it could not tell
them from the others. Six filled the road's row, and the cut-off then held back poorer ones.

**Fix.** Each offer names its road's length, or says that the road is in doubt. A keeper leaves out those for
another length. Those in doubt stay beside the row and only have poorer answers labelled. A cut-off names its
keeper's length too, and holds back no other. A keeper no longer hands a query to an expert's home that has
another map, since that home refused it and could then not carry the ask.

**Cost.** An offer takes 12 bytes instead of 11, and cut-offs 2 more for each segment. A phone whose offer is in
doubt stays awake as an expert unless usable offers hold it back. During a rollout, a length that changed by 5
to 10% counts as in doubt. A road that is moved within its zone is
[not told apart](190-moved-road-hidden-in-rollout.md) in this way.

**What failed.** Nothing.

**Test.** In `tests/sim/test_other_maps.py`:
`test_offers_in_doubt_hold_back_no_offer_that_can_be_used_and_take_no_hops` and
`test_experts_on_a_road_s_old_length_hide_none_on_its_new_one`. On real processes, with four boxes and seven
old phones, the updated phone answered 0 of 15 questions before and 15 of 15 after, for either kind of map.
