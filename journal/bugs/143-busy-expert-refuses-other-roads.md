# 143. One busy expert made a phone refuse questions about other roads

**Status:** fixed

**Found by:** the independent test of routing's fixes

**How it showed.** About half of a phone's questions about idle boxes' roads were refused unsent.

**Cause.** [The refusal for a full expert](59-full-expert-gives-way-to-poor-answers.md) counted as the hubs'
overload.

**Fix.** A `busy` that names a best offer is an expert's. It neither throttles the phone nor has it ask for
advice.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/sim/test_lost_experts.py::test_a_full_expert_costs_a_phone_no_answer_about_other_roads`. Its
script passes on an installed build.
