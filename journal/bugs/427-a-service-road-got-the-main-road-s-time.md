# 427. A main road and its service road got each other's time

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** The two joined the same junctions, 12 m apart. Stored trips and peers' answers went to the wrong one,
with no label, if both moved by 12 m, if the main road was turned round under new junction ids, or if it closed and left
its id to the other. 0.5.0 had only the last fault.

**Cause.** Each road was looked for as if nothing had lain beside it (271).

**Fix in 0.6.0.** A road's description, in a store and between peers, has its *twins*: the other roads between its junctions. A
segment that keeps a road's ids stays that road unless it is more like a twin. If one of them has gone, a segment that
is more like a twin is not this road.

In 1,000 random towns with one to three changes, 26,580 such roads were sought by a store's rule and by a peer's. Wrong
finds fell from 47 and 53 to 12 each, and right ones rose by 26 and 32. The counts for other roads did not change.

**Cost.** A byte more for each road that is stored or sent, and about 28 for each twin. If one of the two closes and the
other moves over half way towards it, that one's trips are set aside too.

**What failed.** If the one that is left is now more like the closed one than like itself, it can get the closed one's
time. With that road's id too, it is the map on which the other one closed, so no rule can tell. Of the 24 wrong finds,
22 came with a closure and a move, and 2 with new ids and a move onto the other's place. A store of 0.5.0 learns its
roads' twins at its first start, so change the map after that.

**How it ended.** [The strict comparison](../comparing-maps.md) keeps neither road if the one that is left is nearer to the other in place or in length. A review file settles it.

**Test.** `tests/maps/test_comparing.py`.
