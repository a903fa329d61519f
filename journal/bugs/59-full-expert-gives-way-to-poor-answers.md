# 59. One van that was the expert in many zones left most answers poor

**Status:** fixed

**Found by:** the independent test of a cluster under load

**How it showed.** With no fault, at 300 to 600 questions a second about its roads, 37 to 70% of answers were
good.

**Cause.** A lease covers one zone, so each question cost the van an ask, and it serves 200 a second. When it
said `busy`, the keeper gave the runner-up, however poor.

**Fix.** The van cannot be had beyond its capacity, and a lease that spanned zones would link its aliases. So
the surplus is refused as `busy`, unless another answer is within 10% of the best.

**Cost.** Those questions get a refusal in place of a poor, labelled answer. The share of questions that get a
good answer is no higher.

**What failed.** Nothing.

**Test.**
`tests/sim/test_lost_experts.py::test_what_a_full_expert_cannot_take_is_refused_and_not_answered_poorly`.
`load/one_expert_for_many_zones` passes on an installed build.
