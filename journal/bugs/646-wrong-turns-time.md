# 646. A route got the wrong turn's time

**Status:** fixed

**Found by:** the independent test of clients

**How it showed.** A rider who always turned left near home got 140 s for the way straight on, where others got 41 s. A route that drove a road twice ignored both its turns.

**Cause.** The rider's withheld answer took no exit, and had no consensus. A route kept one exit for each road.

**Fix.** The rider's answer has a consensus for the exit. That stays the network's unless the rider knows that turn better, and is `disputed` if they contradict each other. A road is asked about once for each way that the route leaves it.

**Cost.** A further question for such a road. A rider's withheld trips are not pooled with the others'.

**Test.** `tests/client/test_own_knowledge.py`.
