# 1440. The test of a hub's pause took a phone's ordinary move for a fault

**Status:** fixed

**Found by:** CI

**How it showed.** A phone had left a hub that was paused for 2 s.

**Cause.** The test was wrong: it took every link for a home, and every move for a flight from the pause. On a crowded machine it failed 7 runs of 16.
In four, a phone that had joined while the boxes were still starting asked for fresh advice at its next check-in, and moved to the box that suits it best. In three, a phone closed a link that was not its home.
Advice that nobody asked for moves a phone too: in the simulator on 1 of 119 seeds, and on 23 if the pause lasts 2.5 s.

**Fix.** On real processes the test waits until each phone is served, whether it left or stayed. Who stays, and that all are served within a second, is judged by the simulator's clock.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/cluster/test_up.py::test_a_hub_that_wakes_from_a_pause_strands_nobody_and_forwards_nothing_stale`, and the first two in `tests/sim/test_short_pauses.py`.
