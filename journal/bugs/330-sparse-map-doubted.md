# 330. A device whose map lacked many roads, and had moved, went unheard

**Status:** fixed

**Found by:** the random schedules, before any release had it

**How it showed.** Five of 101 schedules ended with as few as 76% of answers near the best. The replies of the two that were
read missed experts with another map. That map of an even grid lacked about half of the roads, and lay 200 m further east.

**Cause.** The fix of bug 260 doubts a move if another, by a block, misses no more landmarks. It counted those that the map simply
lacks. With half of the roads gone, some other move did as well by chance, though the true one missed no road that both maps had.

**Fix.** The other move must also do as well by the landmarks that both have.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/model/test_sparse_maps.py`. Schedules 20034, 20036, 20044, 20054 and 20105 pass again. It was seen only in the simulator.
