# 2740. A dead expert's homes use up a question's hops

**Status:** fixed

**Found by:** `python -m bench.schedules 24218 --most-boxes 40 --deposit-s 0`

**How it showed.** With every device asked live, 218 of the last 230 questions had good answers, 15 to 30 s after the last fault. The judge wants 97%, and says `unrecovered`.
From 277.8 s, 10 questions were refused as `hop_limit` and 4 got a poorer answer with a label. Nothing was lost, and no label was missing.
The retirement of f38 is enough for it to fail (`--skip 0 1`, 221 of 230), and without that it passes.

**Cause.** This was traced for all 14 questions.

1. Once retired, f38 is a live expert with three homes: f11, f21 and f25. It is killed at 265.2 s, and keepers still hold its offers.
2. From about 277 s all three homes have given it up, and answer an ask at once with `no_route`.
3. `Live._answered` in `routing/hub/answer/live_experts.py` then tries the next home. `_send` takes two hops from the question for each, one for the home and one for the expert, though the expert was never reached.
4. Three homes take six of the eight hops, and the way to the keeper takes one or two. That leaves too few for a runner-up behind a home, which needs two.

A keeper notes the miss only for that zone's record. So each keeper of each of the expert's zones can spoil one question, and no keeper did so twice in one zone.

0.8.0 has the same rule. On this schedule it refuses three questions as `hop_limit` from 277.8 to 280.4 s, and none later, so it passes. Its messages were not traced.

**Inferred, and not traced.** There are probably more misses now because [learned next hops](../value.md) spread a zone's questions over more of its keepers, so that more of them meet the dead expert for the first time.
Three earlier misses as `hop_limit` came just after phones had left, and a fourth during the retirement. They may have this cause too. When the misses would end was not measured, since the run ends first.

**Fix.** The question gets the expert's hop back when a home says `no_route`, since a home says so only if it has not sent the ask on. A box that is itself the expert stays charged, since it was visited.
Three homes now cost three hops, which leaves room for a runner-up. It costs no label.

**Test.** `tests/sim/test_hops.py::test_a_home_that_has_lost_its_expert_costs_one_hop`, and that schedule.
