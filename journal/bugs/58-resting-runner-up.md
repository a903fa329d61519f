# 58. When a road's six experts leave, resting phones cannot be recalled

**Status:** partly fixed

**Found by:** the independent test of a cluster under load

**How it showed.** After six vans were stopped, 0 of 360 answers were good, and poor ones came for up to 116
s. They were labelled.

**Cause.** A phone whose offers are all held back drops its links for up to 130 s, and no hub can call a
phone.

**Fix.** When a keeper says that a cut-off has fallen, each agent sends a *nudge* to its best resting phone for that context, and to one
more every 1.5 s until one calls. The phone ends its rest. In the stories the runner-up answers within 3 s. So that the nudge gets
through its NAT, a resting phone with an offer of 0.5 or more sends its agent one in every keep-alive period. Nothing is refused.

Four cases stay open. The independent test of the fixes found the last two.

- *The best that is left is under 0.5,* and its NAT has forgotten it. That is the usual rider: of 1,000 in `bench.network.dense`, 409 were
  held back, and 3 of those had an offer of 0.5. Setting `_RUNNER_UP` to 0 covers them, but breaks `test_idle.py`, which holds a
  held-back phone's radio to silences of two minutes. No design can do both. A NAT lets nothing in to a phone that has been silent
  for so long, and a silent phone cannot know that the experts have left.
- *The agent has died or restarted too,* and so has forgotten the phone.
- *The recalled phone leaves too.* The nudges stop at the first phone that calls. With under six offers the keeper has no cut-off
  left to lower, so it never tells the agents again. From 15 to 40 s later, 0 of 300 answers were good, with 0.52 or more on offer.
  No fix was tried.
- *The NAT remembers for under 18 s.* A phone that has never been an expert has run no trial, so it nudges every 18 s. Its NAT gives it
  a new port, and the agent nudges the old one. Behind NATs of 15 s, 180 of 300 answers were good, against 288 of 288 with 30 s.
  A fix was built but not landed: a resting phone that has passed no trial nudges every 13 s. It passes this case's test, the other
  tests of recalls and `test_idle.py`. It would wake such a phone's radio 38% more often, and was not tried on real processes.

**Cost.** A new packet of 12 bytes. A resting runner-up wakes its radio every 18 s, or at the period that it has tried, and not every
two minutes. It also checks in after `network_changed`.

**What failed.** Nothing that was built. On paper, more experts only move the fault to a larger group that leaves together.

**Test.** `tests/sim/test_recalls.py`, whose last two are expected to fail, as are both in `tests/known/test_resting_phones.py`, and
`tests/sim/test_lost_experts.py::test_a_resting_phone_is_asked_soon_after_all_the_road_s_experts_have_left`.
`load/resting_runner_up_is_missed` passes on an installed build.
