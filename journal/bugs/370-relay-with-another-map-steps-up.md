# 370. A relay with another map stepped up in a short cut, and every answer was then labelled for minutes

**Status:** fixed

**Found by:** the independent test under load, third pass

**How it showed.** Three standbys loaded a map with one more road, and were cut off for 8 s. After the cut, 480 of 480
answers to a phone that had never been cut off were labelled. 0.5.0 did the same.

**Cause.** Hubs name only phones with their own map as standbys, but a phone went by its saved roster. Once it linked as a
hub, the boxes saw two maps among the hubs, and started their zones over.

**Fix.** A volunteer that hears no listed hub, and then meets one with other zones, retires without sending it a heartbeat. Hubs count a
volunteer's map only from its first heartbeat. In 20 simulated cuts of 50 s, with 1 to 16 boxes and 1 to 6 such relays, the keepers had
the offers of the far side within 4 s, and no answer was labelled 20 s after the cut.

Such a relay also waits 30 s longer before it steps up ([bug 397](397-relays-with-several-other-maps.md)).

**Cost.** If every box dies while no standby has their map, a phone takes over 30 s later. Boxes on 0.5.0 still label when they meet such a relay.

**What failed.** Keeping such a relay from stepping up left a city without hubs ([bug 317](317-no-relay-after-a-newer-map.md)). The wait alone
did nothing for a longer cut.

**Test.** `tests/sim/test_standbys.py::test_standbys_with_another_map_cost_no_labels_after_a_cut`.
