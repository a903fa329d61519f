# 58. When a road's six experts leave, resting phones cannot be recalled

**Status:** fixed

**Found by:** the independent test of a cluster under load

**How it showed.** After six vans were stopped, 0 of 360 answers were good, and poor ones came for up to 116
s. They were labelled.

**Cause.** A phone whose offers are all held back drops its links for up to 130 s, and no hub can call a
phone.

**Fix.** When a keeper says that a cut-off has fallen, each agent sends a *nudge* to its best resting phone for that context, and to one
more every 1.5 s until one calls. The phone ends its rest. So that the nudge gets through its NAT, a resting phone sends its agent one in
every keep-alive period. Nothing is refused. The first form of this left four cases, which are now fixed too.

- *The best that is left is under 0.5.* Only phones with such an offer kept their NATs open, which was 3 of the 409 held-back riders in
  `bench.network.dense`. Now every phone with an offer does. Nothing cheaper can work: a NAT lets nothing in to a phone that has long been
  silent, and a silent phone cannot know that the experts have left.
- *The NAT remembers for under 18 s.* It gave the phone a new port, and the agent nudged the old one. A phone's nudge now carries a token,
  a hash that is good for one use, so that a replay moves nothing. The agent notes the address that it came from, and nudges in reply if it wants that phone.
- *The agent has restarted.* It nudges in reply to any token that it does not know, so its resting phones call within one period.
- *The recalled phone leaves too.* For as long as phones may rest under the old cut-off, a keeper now tells the agents again whenever the
  best offer that is present falls by over a tenth.

One case stays open: *the agent is dead too,* or cut off from the phone, which then rests on for up to 130 s. The poorer answers are labelled.

**Cost.** A packet of 12 bytes in each period from every held-back phone. In `bench.network.idle`'s city of four hubs, over three seeds:

| An idle, held-back phone | Before | Now |
| --- | ---: | ---: |
| Packets an hour, both ways | 256 to 265 | 432 to 444 |
| MB a day | 0.85 | 1.02 |
| Wakings of its radio an hour | 30 | 208 |

A phone with no offer still sends nothing. `test_idle.py` held these phones to silences of two minutes, and now holds them to an expert's
bytes and to their period. They also check in after `network_changed`. After a hub restarts, its resting phones call within 31 s at most, and not
within 130 s. An agent keeps ten tokens for each rest.

**What failed.**

- *A nudge every 13 s, with no token.* It mends the short NATs, but not the restart, and wakes the radio 38% more often than 18 s.
- *A nudge every 26 s, with the token.* 148 wakings an hour. But a NAT of 20 s is then shut for 6 s at a time, and on one seed of five
  three phones were called back where `test_a_crowd_is_not_recalled_where_one_will_do` allows two.
- *For a dead agent,* nothing was built. The agent would have to answer every nudge, and a phone call another hub when it does not. An
  overloaded hub would then draw all its resting phones at seven times their usual rate.

**Test.** `tests/sim/test_recalls.py`, and
`tests/sim/test_lost_experts.py::test_a_resting_phone_is_asked_soon_after_all_the_road_s_experts_have_left`.
`tests/known/test_resting_phones.py` is expected to fail.

A second reader found two tests weaker than need be. The second runner-up is again behind NATs of 20 s, as well as 30, and
`test_idle.py` now also bounds a held-back phone's mean bytes and its wakings.

**With [deposits](../deposits.md).** Nobody rests under a cut-off now. Keepers hold every depositing phone's answers, and a live phone keeps three homes.
The two stories that were expected to fail pass both ways, in `tests/sim/test_idle_runners_up.py`.
