# 272. Offers from a map with no id or origin in common were dropped, and poorer answers had no label

**Status:** fixed

**Found by:** a reading of the map code

**How it showed.** A van's map had other road ids, junction ids and origin than its hub's. It offered 0.9 for a
road, and the hub vouched for an answer of 0.3 (R8). The van's status had no warning.

**Cause.** Landmarks were paired with roads only by ids. With none in common, an offer lay nowhere on the hub's
map, like one for a road that is gone.

**First fix.** The hub lays the landmarks over its own map by lengths and distances alone (`model/overlay.py`), and files
each offer as in doubt under the like roads there. That is a guess, so it only has poorer answers labelled. A node
that can find none of its hub's landmarks warns in its status. A map that fits in no upright way is tried turned and
mirrored.

**Cost.** Such a phone still gives and gets no answers. The search runs once for each such map, on the hub's loop.

**What failed.** Keeping only the best way to lay the map chose the next street on a grid that had lost an edge.
So up to four that fit equally well are all kept.

**What that left.** A map that fits in many places, such as a small part of an even grid, cannot be laid.
Its offers are dropped, and only the phone's warning tells. Filing them under every
like road would let one phone have the whole city's answers labelled.

**Fix.** A phone now fetches its boxes' map, and compares its own with it. Trips on a road that cannot be placed are stored and set aside, with a warning, so the phone makes no offer that a hub could miss. The hub's guess is gone.

**Test.** `tests/editions/test_app_ids.py::test_a_map_with_nothing_in_common_offers_nothing_and_loses_nothing`.
