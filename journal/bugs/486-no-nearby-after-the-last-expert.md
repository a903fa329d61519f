# 486. Refusals lacked `nearby` for minutes after a context's last expert left

**Status:** fixed

**Found by:** the independent test under load

**How it showed.** A box knew a road in clear weather, and the one phone that knew it in rain was switched off. A trip in rain then had the map's time, 69 s,
against 143 s if that phone had never existed. It lasted 192 s, and 267 s where three phones had erased the road. 0.5.0 does the same.

**Cause.** A keeper looked nearby only if the context had no row. A row outlives its experts, for the sake of labels.

**Fix.** It also looks nearby when the row has nobody left to ask. The refusal keeps the row's reason.

**Cost.** Such a refusal now waits for the nearby expert, as one for an unknown context does. A question that has already waited for an idle or
silent expert of its own context still gets no `nearby`.

**What failed.** Nothing.

**Test.** `tests/sim/test_lost_experts.py::test_a_refusal_has_a_nearby_answer_once_the_context_s_last_expert_is_gone`.
