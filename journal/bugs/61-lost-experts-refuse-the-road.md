# 61. Lost experts had a road refused, and hid `nearby`

**Status:** fixed

**Found by:** the independent test of routing

**How it showed.** When two phones that outvoted the best expert died, the road was refused for 13 s though
that expert answered. A stopped phone hid another's `nearby` answer for minutes.

**Cause.** Only the leading dissenter could give a disputed reply, and only the nearest slot with a row was
tried.

**Fix.** The reply comes from another who agrees with the dissenter. If all are lost it is the best expert's,
labelled `disputed`. `nearby` goes on to the next slot when one gives nothing.

**Cost.** Until the dead dissenters' opinions lapse, the reply may be the outvoted time, with its label and
their `consensus`.

**What failed.** Asking the dissenters in turn still refused the first question, as its deadline came first.
The next is now asked as soon as one is late.

**Test.**
`tests/sim/test_lost_experts.py::test_a_road_is_answered_when_those_who_outvoted_its_best_expert_have_died`
and `test_a_lost_expert_hides_no_other_s_nearby_answer`. `routing/dead_dissenters_refuse_the_road` and
`routing/nearby_hidden_by_a_lost_expert` pass on an installed build.
