# 82. Findings that nobody had traced

**Status:** limit

**Found by:** earlier runs and audits

**How it showed.** Each was seen once or twice, or only reasoned about. These are the attempts to reproduce them, simulated unless said otherwise.

| Finding | Attempt | Result |
| --- | --- | --- |
| A second visit to a restarted node | 12 boxes hold 40% of packets up, while a node restarts every half second | **Shown** on 3 of 4 seeds, with packets held for up to 2.5 s. None in 4,800 questions with up to 0.5 s. |
| A query of 9 hops | 10,000 questions on mobile links, with pauses, and those above | Not shown. The most were 6 and 8. |
| Phones with clocks ahead cannot ask | Real nodes, with libfaketime | **Shown, and the tool's doing.** At 60 s ahead 10 of 10 were refused. With the kernel's stamps on packets moved too, as a real clock would move them, 10 of 10 were answered. |
| An expert is ready and unheard | It restarts with no ticket, while 40 to 200 new phones call two slow boxes | **Shown** in 3 of 6 runs, 10 s after it was ready. Every poorer answer was labelled. |
| Over 15 volunteers | 16 boxes die among 150 willing phones, at a tenth and a twentieth of the speed | At most 15 and 16, and 15 after 30 s, with every question answered. |
| `lossy_home` on 2 of 40 seeds | Seeds 1 to 80, and 1 to 40 on `43d7d4b` | Not shown. |
| 2,819 late offers | Nine equal trips with their own ids, on 12 real nodes | No warning. Equal trips that count once, which the audit blamed, were not tried, so this says little. |
| Older missing labels | None | Their records are lost, and there was no time to play those runs again. |

**Cause.** In each of seven traces, a copy of an ask was held up on its way to a home, which passed it to the expert's next run. A node
keeps the queries that it has seen only in memory, and the [guard](../restarts.md#a-second-visit) assumed that no copy is on its way for a second longer than another.

The unheard expert waits its turn among the callers. A hub learns who is calling only from the handshake that it has no time for.

**Fix.** The second visit to an expert is fixed. A query's ask names the expert's incarnation, and any other run refuses it, however late it
comes. A hub that only carries an ask still has just the old guard. A copy reaches its next run only by way of a third hub, as among over 128.
A story of 130 boxes shows that, with a copy that is 2.5 s late.

The unheard expert stays open, and no fix was built. With 200 new phones and two boxes at 0.01 of a core, it was first heard 19 to 31 s after
it was ready, on four seeds. Every poorer answer was labelled. Callers could claim to be experts and go first, but after an outage most are.

**Cost.** Up to 9 bytes in an ask. An expert that has restarted is asked as part of a query only once its new offers have arrived.

**What failed.** The attempts above that showed nothing.

**Test.** `tests/sim/test_second_visits.py`. Expected to fail: `tests/known/test_restarted_homes.py`, and in `tests/known/test_coming_back.py`,
`test_an_expert_that_is_ready_is_heard_though_a_crowd_calls_its_slow_boxes`.

**With [deposits](../deposits.md).** The second visit is gone, since a request is never sent again on another link (`tests/sim/test_restarted_homes.py`).
Keepers answer for a depositing expert while it waits its turn. What is left is a limit: a *live* expert with no ticket waits behind a crowd of new callers, since a hub
cannot know who is calling before the handshake.

**Two late starts, traced.** 21279 was [bug 1023](1023-slow-check-in-delays-start.md). In 21469 the two seeds that a wiped phone called ran at a twentieth of a core, among 60 wiped boxes. They put it off for 5.7 s. Nothing was built for that.
