# 319. A hub turns to a keeper that has become slow, and half a second of questions time out

**Status:** fixed

**Found by:** the review of the checks, in the simulator

**How it showed.** A volunteer that keeps its own road gets 200 ms more delay. On 8 of 25 seeds, 2.5 to 5.5% of the questions in a
later 10 s are refused as `timeout`. No answer is wrong.

**Cause.** A link's round trip is sampled only from acknowledgements and replies. A link between hubs that carries only heartbeats
keeps its first or an old figure. Once the keeper in use has a little `fault`, `Neighbour.cost` favours the slow one. Its `fault` rises only when
the first query expires, so all that are sent in those 0.4 s are lost.

**Fix.** A hub probes each volunteer that it has lately had to choose from, about every 2 s. After two slow probes in a row, their round trip
counts at once. On the 25 seeds no question goes to the slow keeper, where 48 did. Three seeds still have 2.5 to 3% refused, at other
keepers, since the slow volunteer is also the road's best expert.

**Cost.** 4% more packets in that story. A hub still sends at most four probes a second, and none of these while it forwards nothing.

**What failed.** Nothing. Links between two boxes are not probed, and a question can still go to a volunteer in the first seconds after it slows.

**Test.** `tests/sim/test_slow_hubs.py`.
