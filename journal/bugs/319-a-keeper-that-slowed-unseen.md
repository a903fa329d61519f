# 319. A hub turns to a keeper that has become slow, and half a second of questions time out

**Status:** fixed

**Since 0.6.0.** Phones keep zones only where there is no box, so the story is now played in such a town. There 0.6.0 refuses over 2% on
2 of the 25 seeds, and the new router on none. No one change was aimed at it.

**Found by:** the review of the checks, in the simulator

**How it showed.** A volunteer that keeps its own road gets 200 ms more delay. On 8 of 25 seeds, 2.5 to 5.5% of the questions in a
later 10 s are refused as `timeout`. No answer is wrong.

**Cause.** A link's round trip is sampled only from acknowledgements and replies. A link between hubs that carries only heartbeats
keeps its first or an old figure. Once the keeper in use has a little `fault`, `Neighbour.cost` favours the slow one. Its `fault` rises only when
the first query expires, so all that are sent in those 0.4 s are lost.

**Fix.** None.

**Cost.** None.

**What failed.** A heartbeat cannot give a round trip as it is: `heard_ms` does not say which packet was heard.
A query cannot go to another keeper on its third try, since the silent one may have passed it on, and a node would be visited twice.

A probe about every 2 s of each volunteer that a hub may turn to, with two slow ones counting at once, mends the story. On the 25 seeds no question went to
the slow keeper, where 48 did, for 4% more packets. It was not kept, since two other tests then failed. Both may be at fault themselves:

- `test_one_hot_question_fills_none_of_its_five_experts` had 1,001 queries served, of 1,000 allowed. Without the probes it is over on 5 of 10 seeds.
- `test_a_node_s_state_levels_off_under_churn` had one sample of 1,674 KiB between two of about 320. That was not traced.

**Test.** `tests/sim/test_slowed_keepers.py`
