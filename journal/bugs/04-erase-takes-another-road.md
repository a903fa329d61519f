# 04. An erase took another road's trips, and left the right ones

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** An erase by segment that waited for room, across a map numbered from 0, erased the next
road. A road that was closed while the map got a new origin was missed by the area round it, and erased by one
5 km away. After new junction ids, an area took set-aside trips from 5 km away.

**Cause.** A waiting erase kept its ids and area, and read them by whichever map came. A set-aside road kept
the coordinates of its own map. Any segment between its old junction ids was taken for its place.

**Fix.** Before a new map is taken, a waiting erase is pinned to the store's own keys for roads. A change of
coordinates is fitted to the last map's landmarks (shift, rotation, scale, mirror), and lost roads are carried
by it. If a map has nothing in common with the last, the erase lists such roads as `unplaced`. The first form
of this had two faults of its own, 131 and 135.

**Cost.** An erase by segment or area reads the list of roads in use once more.

**What failed.** Dropping the guess by junctions altogether lost the only clue when a small map changes to
`lon,lat` and its lengths change too. It stays for that case, and needs the id as well.

**Test.** `tests/store/test_map_changes.py`: `test_an_erase_that_waits_for_the_disk_keeps_to_its_road`,
`test_a_closed_road_is_carried_to_a_new_origin`,
`test_an_area_does_not_take_trips_whose_junction_ids_another_road_now_has`.
