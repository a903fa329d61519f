# 651. With three exits, the way straight on got the left turn's queue

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** Left took 180 s, straight 50 s and right 21 s. Straight through ten crossings came to 725 s for 550.

**Cause.** An exit was compared only with all others together, whose mean was its own. Two left turns alone were too few to compare, and became its stops.

**Fix.** Exits are compared in pairs too. If a road's only stops are two trips that went another way, the exit gets the moving time, which is published anyway.

**Cost.** A reader learns that those two went another way.

**Test.** `tests/model/test_known_truth.py`.
