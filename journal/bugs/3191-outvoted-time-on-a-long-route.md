# 3191. With live experts too busy for opinions, an outvoted time is vouched for

**Status:** fixed

**Found by:** an independent tester, with `stress/long_route_vouches_for_an_outvoted_time`

**How it showed.** Half of a route of 300 legs got 120 s with no label, where three live phones knew 60 s.

**Cause.** The keeper judged with whatever opinions it had, and labelled only by confidence.

**Fix.** If the missing opinions could outvote the answer, the keeper waits for them as for a dispute, and else labels it `expert_lost` ([decision](../unheard-is-a-doubt.md)). No leg now has 120 s with no label.
As the script stands, an overdue backlog labelled those legs too. With 145 s of calm first, 150 were `disputed` and 150 `expert_lost`.

**Cost.** More labels where experts are asked live. The decision has the figures. Experts that are lost, or that are silent again soon after a miss, still have no say.

**Test.** `test_an_answer_that_unheard_experts_could_outvote_is_labelled` in `tests/deposits/test_doubts.py`.
