# 1483. A less confident rider answers with no label, once a change has ended a dispute

**Status:** fixed

**Found by:** `test_no_figures_that_peers_can_send_break_a_large_pool`, run with free seeds and ten times the examples

**How it showed.** Of seven riders at a light, the most confident said 173 s and the newest 126 to 154 s. The verdict was the 126 s, undisputed. Random pools of sound figures gave 15 such verdicts in 100,240. It was not seen on running nodes.

**Cause.** The vote of all chose a rival, and disputed the reply. The days then showed a change that the most confident rider agreed with, which ended the dispute. But the rival stayed.

**Fix.** With no dispute, the reply is the first. None of 94,204 verdicts was then wrong so.

**Cost.** None.

**Test.** `tests/model/test_large_pools.py::test_the_most_confident_rider_answers_once_a_change_has_ended_the_dispute`
