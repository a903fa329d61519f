# 433. A grid that also fits one block further on has its trips set aside

**Status:** fixed

**Found by:** a comparison of the manual of 0.5.0 with the fix of 260

**How it showed.** 0.5.0 promised that trips stay under a new origin or `lon,lat` (F13). Twenty grids with evenly spaced
streets were moved in five ways. None was in doubt after the move alone, or with 3% of its roads closed. If it also lost
its first or last street, 17 to 20 were, in all cases but one. After a move by exactly one block, all 20 were if a
corner had changed too, or if the landmarks were those of 0.5.0, which lack the corners. The node warns, the trips stay
on the disk, and the old map brings them back.

Peers have the same doubt, since the fix of 140. On a grid whose roads all have one length and free-flow time, a phone whose map
is turned, or moved by whole blocks, gives no answers. Poorer answers are labelled. 0.5.0 asked that phone.

**Cause.** The fix of 260 doubts a move that may be out by a block.

**Fix in 0.6.0.** None is possible for a lost edge. A grid that has lost its north street, and one that has lost its south street
and is numbered afresh, are the same file if their origins differ by a block. Following the ids is right for one, and
gives every road of the other the next street's time with no label, as 0.5.0 did. Change the coordinates in a map of
their own, with the same roads, and after the upgrade.

**Cost.** None.

**What failed.** No fix was tried for the moves by exactly one block. There the ids say that the roads moved and the
places say that they were numbered afresh, and only the corners decide.

**How it ended.** [The strict comparison](../comparing-maps.md) first followed a move by a block, which gave each road its neighbour's time on a grid that was cut further along. Such a grid, or one that loses an edge, is the same file either way, so `map build` refuses it and names `--same`, with which the operator says which it is. Peers no longer compare maps. A node that is simply given such a file sets its trips aside, and loses none.

**Test.** `tests/maps/test_comparing.py`.
