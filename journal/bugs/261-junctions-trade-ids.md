# 261. A street whose two junctions traded ids got the other direction's time

**Status:** limit

**Found by:** the independent test of the last routing and map fixes

**How it showed.** An avenue's junctions were numbered from its other end, and its roads kept their ids. For its
middle block an old-map van gave the other direction's time, with no label. 0.5.0 answered rightly. Stored trips
changed direction when their node took such a map, as in 0.5.0.

**Cause.** The junctions' ids were believed, and a store kept nothing else that shows a road's direction.

**Fix.** A store now keeps where a road at each end lies, as peers send it. One rule, `MapChange.facing`, lets those
roads decide for both, even if the two directions trade their own ids as well. So a two-way street also keeps its
trips under new junction ids. A store of 0.5.0 has no such offsets at its first start. If a road's id and junctions
disagree then, the other roads in the store give them.

**Cost.** Two offsets for each stored road, and an index of the map's junctions on every device that stores a trip.

**What failed.** If that very start brings such a map, and the store has no road at either end, it cannot tell it from
two directions that swapped ids, which it must follow. Both leave the same row and the same two segments. Upgrade first,
and change the map afterwards.

**How it ended.** The last map's landmarks now take part in the comparison, so the story passes. A store of 0.5.0 with no road and no landmark at either end still lacks the fact.

**Test.** `tests/store/test_chains_of_maps.py::test_an_upgrade_may_come_with_a_street_whose_junctions_trade_ids` and `tests/store/test_exports_of_a_grid.py`.
