# 978. Live experts are served worse than in 0.6.0

**Status:** open

**Found by:** [the second reading of the fault stories](../retold-stories.md#what-is-still-weaker)

**How it showed.** Questions are refused where 0.6.0 gave a runner-up's answer, or a `stale` one. An idle live expert also takes 10 MB a day, against 1.

**Cause.** A keeper waits for the experts who won the last vote, and sends a runner-up's answer only once, at the last moment. A live phone keeps its radio awake.

**What failed.** No fix was tried.

**Test.** `tests/known/test_lost_answers.py::test_the_first_question_after_two_live_experts_die_is_answered_by_the_third` and `test_a_runner_up_stands_in_for_a_dozing_expert_though_the_last_reply_is_lost` are expected to fail. The traffic has no test.
