# 397. Relays with other maps still made all answers labelled after a cut

**Status:** fixed

**Found by:** the independent test of the routing fixes

**How it showed.** Four relays with two other editions of the map were cut off for 14 s, and afterwards all answers were labelled for 303 s. That was new
with the second fix of [bug 370](370-relay-with-another-map-steps-up.md). A relay that had been off while the boxes took a new map did the same, as in 0.5.0.

**Cause.** Such a relay still joined any volunteer whose map it did not know for the boxes'. And relays whose map has the boxes' zones join
them and retire within seconds, which can look like hubs that come and go.

**Fix.** Hubs on [different editions](../editions-in-routing.md) agree about every zone, and a volunteer with an unrelated map counts as no hub.

**Cost.** None.

**What failed.** Joining no hub with other zones mended the rest, but [lost labels](377-a-relay-stayed-a-hub-by-itself.md), and was undone.

**Test.** In `tests/sim/test_standbys.py`, `test_a_standby_that_takes_its_old_map_for_the_boxes_joins_no_volunteer` and
`test_standbys_with_two_other_maps_cost_no_labels_after_cuts`.
