# 190. While a map that moves a road rolls out, its old experts can hide a new one

**Status:** open

**Found by:** the fix of bug 165

**How it showed.** In simulation, one box of four had a map that moved a road by 100 m within its zone. Seven
phones with the old map knew the road, and an updated phone's answer was not given. No reply was for another
road, and the refusals were not `unknown`.

**Cause.** Such a map goes to the boxes in batches, like one with new lengths. An offer names its road's length
but not its place, so old offers that come by an old agent fill the row. The cause ends with the last batch.

**Fix.** None. Every offer and cut-off would have to carry a place too. Sending such a map to all boxes at once
would label the whole city for five minutes, which is more than the fault costs.

**Cost.** None.

**What failed.** Nothing was built.

**Test.** `tests/sim/test_other_maps.py::test_experts_on_a_road_s_old_place_hide_none_on_its_new_one` is expected
to fail.
