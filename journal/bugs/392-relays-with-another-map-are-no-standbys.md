# 392. A relay with another map was no standby, so it never took over

**Status:** fixed

**Found by:** the independent test of the network

**How it showed.** The boxes' map gave one road 2 s more than the relays'. The boxes died, and 90 s later every question was still refused. 0.5.0 answered
within 5 s. It is what the fix of [bug 317](317-no-relay-after-a-newer-map.md) left.

**Cause.** Only a seed, a standby or a former volunteer steps up, and hubs named only phones with their own map as standbys.

**Fix.** Hubs name such a phone too, with a capacity of 0. It is offered no seat, and steps up 30 s after the others would.

**Cost.** It takes over 30 s later than in 0.5.0.

**What failed.** Nothing.

**Test.** `tests/sim/test_volunteers_maps.py::test_relays_that_never_had_the_boxes_map_take_over`.
