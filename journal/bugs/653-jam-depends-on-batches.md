# 653. The same rows gave another route, by how they were batched

**Status:** partly fixed

**Found by:** the independent test of the model

**How it showed.** A route of 20 roads with a weekly jam took 811 s if its log came in one call, and 1,122 s a road at a time.

**Cause.** A step looked for jams only within its batch. A road that was learned again, as after an erase, was judged alone.

**Fix.** Each step and each relearning is judged among all of the hour's roads, from running sums by day.
A route also takes up to four legs next to a jam for part of it, if they stop as often. So its figures are the same in any order, once it has one road that is known as a jam.

**Cost.** The first step with stops in an hour reads that hour's other roads once.

**The first few roads** have nothing to be compared with. So when an import shows a road to be a jam, others of its hour are judged again. An import is a step with a trip over a week old.
New trips still move no other context, which would [link a phone's aliases](../history.md#the-devices-prior). A jam of 20 roads was imported a road at a time, in 30 draws, and a route took the first three:

| | Roads with no `jam` | The route's time against one import | At worst |
| --- | ---: | ---: | ---: |
| Before | 2.1 | 4.6% | 45% |
| Judge all the hour's roads again | 0 | 0.4% | 1.9% |
| Judge the last 16 again | 0 | 0.4% | 1.9% |

To judge all makes an import's work grow with the square of its roads.

After dozens of roads with lights, a jam shows only once over 16 of its roads have come. So the hour's roads are now all judged again whenever the number of imported jams has doubled.
These are the jams that one import finds and a road at a time does not, over ten draws of 60 days. A jam reaches each of its roads on nine of its days in ten.

| Roads with lights, and with the jam | The last 16 | **At each doubling** | Judgings for each road |
| --- | ---: | ---: | ---: |
| 10, then 60 | 0 of 593 | 0 | 5.6 |
| 60, then 60 | 200 of 592 | 13 | 9.3 |
| 100, then 100 | 433 of 981 | 12 | 10.5 |
| 60 and 60, mixed | 1 of 592 | 2 | 3.4 |
| 500 and 500, mixed, in one draw | 3 of 468 | 0 | 3.4 |

**What is left.** A road that passes the test only with the roads that came after the last doubling waits for its next step, or midnight. That is about 2% of a jam's roads. A route goes by the roads next to them.

**Test.** `tests/model/test_known_truth.py`, `tests/store/test_jams.py` and `tests/known/test_stops_of_a_route.py`. `tests/model/test_same_days.py` has the first few roads, and what is left is expected to fail there.
