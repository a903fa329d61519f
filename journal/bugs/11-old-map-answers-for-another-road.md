# 11. A node on another map answered, or was answered, for the road that had the id there

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After the boxes took a new map, a phone on the old one gave 46 s for a 5 km road, vouched
for. An asker on the old map was misled in the same way.

**Cause.** Queries, asks and offers carried only the segment's id.

**Fix.** What may cross to another map describes the road: its place, length and junctions. The receiver finds
it by the rule that stored trips follow, so a road is followed to a new id too. Peers with different maps
exchange landmarks, which show a new origin. A road that is gone or [in
doubt](140-doubted-roads-vouched-past.md) is refused as `no_route`. Hubs pass offers by id, so they now label
while their junctions differ. While they differ only in lengths, agents pass on both versions' offers, and
each keeper's ask checks the road.

**Cost.** The wire. Each ask is about 45 bytes longer. A link between two maps opens with about 1.5 KB each
way. A change of junctions must go to all boxes at once, and labels for five minutes.

**What failed.** An expert that had not yet had its keeper's landmarks said that it had no answer, and the
keeper held that for minutes; it now refuses. Leaving a rebuilt road's offers out at once lost labels while
the boxes took new lengths in batches. Falling back on the old coordinates for a redrawn map can find a
neighbouring road.

**Test.** `tests/sim/test_other_maps.py`. `operator/old_map_phone_answers_for_another_road` and
`operator/renumbered_map_old_phone` pass on an installed build.
