# 58. When a road's six experts leave, resting phones cannot be recalled

**Status:** open

**Found by:** the independent test of a cluster under load

**How it showed.** After six vans were stopped, 0 of 360 answers were good, and poor ones came for up to 116
s. They were labelled.

**Cause.** A phone whose offers are all held back drops its links for up to 130 s, and no hub can call a
phone.

**Fix.** None yet.

**Cost.** None.

**What failed.** Nothing was built. On paper: more experts only move the fault to a larger group that leaves
together. Keeping every held-back phone in reach needs a keep-alive from each about twice a minute, which is
what cut-offs exist to save. A refusal would help no rider. A resting phone that is linked anyway, because its
app is asking, could offer again; that was not tried.

**Test.**
`tests/sim/test_lost_experts.py::test_a_resting_phone_is_asked_soon_after_all_the_road_s_experts_have_left`,
which is expected to fail. `load/resting_runner_up_is_missed` still fails.
