# 565. An unchanged service road got the main road's trips along with its id

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** A service road kept its place and length, and took the main road's id. The main road was redrawn by
3 m, measured 3 m shorter, or replaced by a bypass 40 m away. The service road was offered at the main road's 30 s
instead of its own 60 s, with no warning. 0.5.0 did the same.

**Cause.** A segment was compared with the road's twins (427) only if one of them had gone (440). Otherwise its id was
believed.

**Fix in 0.6.0.** A segment is not the road if it fits a twin eight times better, unless the map's usual error explains that, or
another segment can be that twin, where it was or moved along with the road.

In 3,000 random towns with one to three changes, 107,574 such roads were sought by a store's rule. Wrong finds fell from
559 to 456, and right ones rose by 42.

**Cost.** The redrawn main road's trips are set aside, with a warning, since a new id is believed only for a copy. So
are those of a road that moves right onto its twin's old place and length while the twin moves another way. Where every
road kept its id, right finds fell from 69,496 to 69,495.

**What failed.** If the service road is redrawn too, it can still get the trips with the id. In 2,400 other towns, a
factor of two instead of eight left 206 wrong finds after new ids instead of 298. But it set aside 9 roads that had kept
their ids and were found before. Eight set aside none there.

**How it ended.** [The strict comparison](../comparing-maps.md) lets a road's own id break only a tie, so two roads that are both redrawn are in doubt. A review file settles it.

**Test.** `tests/maps/test_comparing.py`.
