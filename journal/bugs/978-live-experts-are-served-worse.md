# 978. Live experts are served worse than in 0.6.0

**Status:** partly fixed

**Found by:** [the second reading of the fault stories](../retold-stories.md#what-is-still-weaker)

**How it showed.** Questions are refused where 0.6.0 gave a runner-up's answer, or a `stale` one. An idle live expert takes 10 MB a day, against 1. Several stories had been loosened to pass.

**Cause and fix.**

| Story | Cause | Now |
| --- | --- | --- |
| A near equal stands in within 90 ms | An expert that had just missed an ask got its whole head start again. | For 30 s after a miss a near equal is asked with it, and its opinion is awaited for 80 ms. Restored. |
| At most 15 phones get a session for a ping | A burst of six seconds' worth allowed seven. | Restored |
| 1,000 pulls draw under 150 replies, on any processor | Nothing limited them. | Repeated pulls are limited. Restored. |
| Entries carry 350 questions a second, and `test_pasts.py` waits 5 s less | Not traced | The second is restored. The first [fails on some seeds](1083-stories-that-fail-on-some-seeds.md). It keeps its wait of 15 s: without it the askers share a few seeds, which have no room. |
| Restarted keepers have every offer in 2 s | No disk counts until its keeper has been heard for 3 s, which the model check shows to be needed. | 2 s for live experts, and 5 s for deposits |
| The first question after two winners die is answered | A keeper refuses rather than give an outvoted figure. | Still loosened |
| The runner-up's answer survives the loss of the last reply | It is sent once, at the last moment. | Open |

**Cost.** One more ask for some questions, for 30 s after a miss. Such an expert's opinion can miss the first reply if a packet is lost.

**What failed.** The old story of dead winners contradicts `test_an_outvoted_figure_is_never_given_because_time_ran_out`. In both, winners that were heard seconds ago are silent for 400 ms.
`tests/deposits/test_twins.py` plays both, and finds every message of the keeper the same. A refusal within 15 s of a death breaks no promise.
One story wants the outvoted figure, and the other forbids it, so the one against a wrong answer was kept. An early reply with the runner-up needs a new message, since phones of 0.7.0 would take it as final.
That was not built, and nothing was tried for the traffic.

**Test.** Those stories. In `tests/known/test_lost_answers.py`, `test_the_first_question_after_two_live_experts_die_is_answered_by_the_third` and `test_a_runner_up_stands_in_for_a_dozing_expert_though_the_last_reply_is_lost` are expected to fail. The traffic has no test.
