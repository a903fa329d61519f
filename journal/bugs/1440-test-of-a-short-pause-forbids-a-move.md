# 1440. The test of a hub's pause took a phone's ordinary move for a fault

**Status:** fixed

**Found by:** CI, and a second time by the same test on a crowded machine

**How it showed.** A phone had left a hub that was paused for 2 s.

**Cause.** The test was wrong. One check-in in 16 draws advice that nobody asked for, and a phone whose entry has just lost its questions follows a spare's advice to the box that suits it best. It is served throughout.
The simulator shows that on 1 of 119 seeds, and on 23 if the pause lasts 2.5 s. In the second failure, two phones had links to both boxes, and closed one.

**Fix.** On real processes the test waits until each phone is served, whether it left or stayed. Who stays, and that all are served within a second, is judged by the simulator's clock.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/cluster/test_up.py::test_a_hub_that_wakes_from_a_pause_strands_nobody_and_forwards_nothing_stale`, and the first two in `tests/sim/test_short_pauses.py`.
