# 3204. Questions wait for full handshakes between boxes

**Status:** open

**Found by:** an independent run of 4,000 boxes, traced with `upkeep/dials`

**How it showed.** In the first five minutes of a network, about 3% of the legs were lost to them.

**Cause.** A box has a ticket only for those that it has dialled, and saves 512.

**What may mend it.** Fetch a ticket from each box while idle, and save them all. With tickets in hand, 1,000 simulated boxes at 0.08 of a core lost no question, and 1.05% without. The fetching is not built.

**Test.** Expected to fail, in `tests/known/test_upkeep_limits.py`.
