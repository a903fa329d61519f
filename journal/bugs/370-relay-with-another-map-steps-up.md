# 370. A relay with another map stepped up in a short cut, and every answer was then labelled for minutes

**Status:** partly fixed

**Found by:** the independent test under load, third pass

**How it showed.** Three standbys loaded a map with one more road, and were cut off for 8 s. After the cut, 480 of 480
answers to a phone that had never been cut off were labelled. 0.5.0 did the same.

**Cause.** Hubs name only phones with their own map as standbys, but a phone went by its saved roster. Once it linked as a
hub, the boxes saw two maps among the hubs, and started their zones over.

**Fix.** A phone remembers the map of the last box that greeted it, and with another map it waits 30 s longer before it steps up.

**Cost.** If every box dies while no standby has their map, a phone takes over 30 s later. One that is cut off for longer
than that still steps up, and labels follow.

**What failed.** A bar with no end left a city without hubs ([bug 317](317-no-relay-after-a-newer-map.md)). A phone that was cut off while the boxes took a new map cannot know of it, but they label for
five minutes after that in any case.

**Test.** `tests/sim/test_standbys.py::test_a_standby_that_has_since_got_another_map_does_not_step_up`. Its longer cut is
expected to fail.
