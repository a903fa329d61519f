# 140. Offers for roads in doubt were dropped in silence, and hubs vouched past them

**Status:** fixed

**Found by:** the independent test of routing's fixes

**How it showed.** With new junction ids on two-way streets, or a new origin on an even grid, 36 of 36 replies
were poor and vouched for, or `unknown`. 0.5.0 answered them.

**Cause.** [The fix for other maps](11-old-map-answers-for-another-road.md) left out what it could not place.
The stories that would have shown it had been given a grid of varied lengths.

**Fix.** An offer in doubt is filed under each road that it may be. It gives no answer there, and poorer ones
are labelled. The id is believed where place and length agree and the landmarks show that ids were kept, with
two checks against another road's answer:

- Under new junction ids, a road at one of its ends must show the direction. So a street whose directions
  swapped ids is followed to the right one, and a road that nothing meets is in doubt.
- An even grid that is numbered afresh is, byte for byte, a grid that has turned or moved by whole blocks. Its
  ids are believed only if lengths or free-flow times vary and have stayed with the ids, or if it has moved
  unturned and lies on none of its old places.

**Cost.** A road on the wire has two more offsets, and landmarks have times. A keeper holds an index of
junctions. An even grid with one free-flow time that really has turned, or moved by whole blocks, is refused
to phones with the old map. A new numbering that is undone by a new turn of the axes leaves the file as it
was, and cannot be seen.

**What failed.** A checksum of every id, junction and length was first taken to show a map that had only moved,
but a new numbering keeps it too. Two stories expected answers across such maps, and their roads now have
varied times. The landmarks alone missed an overlap of two grids, since they lay in two columns.

**It came back** when peers stopped comparing maps, since its stories no longer reached the one comparison that was
left. [That now doubts such a grid](../comparing-maps.md#what-failed), also if it is even in one direction only.

**Test.** `tests/maps/test_app_maps.py`. On real processes the swapped
directions and the grid, with a box and with volunteers, gave another road's answer before, and refusals after.
