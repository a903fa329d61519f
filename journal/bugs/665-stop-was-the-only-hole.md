# 665. A stop was the only hole in a published route

**Status:** fixed

**Found by:** the independent test of the model, and that of rides

**How it showed.** A reader named 18 of 18 stops that were marked `paused`. A recorder that paused gave the same hole.

**Cause.** The ends were found without `paused`. The matcher had two tests for a stop: one left the leg untimed, and only the other hid it.

**Fix.** A `paused` leg of 5 minutes ends the journey at both of its junctions. So does a narrow gap in a named journey that took 5 minutes too long. The matcher has one test. The stop's own road is withheld even if it has no leg, or other trips would show it alone among hidden ones. See [one definition of a journey](../one-journey.md).

**Cost.** Such a stop now costs what any other does: 74% of a route of 8 km stays on offer, against 86%.

**What is left.** A `paused` leg of under 5 minutes is no end, so it still leaves a hole, which names its road in all of 100 cases if the rider always pauses there.
We tried hiding every `paused` leg as a stop. The reader then names 10%, but a rider who pauses at three of ten places each day offers 5% of the route after ten days, in place of 87%.
No rule within the contract closes it: the road has no counted trip to answer from, and its neighbours are due on offer unless a trip ends within 1,000 m. An app that sends so short a stop as a gap in time leaves no hole.

**Test.** `tests/rides/test_one_drive.py`, and the second reader of `bench.privacy.marks`
