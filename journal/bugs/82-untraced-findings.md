# 82. Findings that nobody had traced

**Status:** open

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

**Cause.** Of the second visit, by reading: a node keeps the queries that it has seen only in memory, and the [guard](../restarts.md#a-second-visit) assumes that no
copy is on its way for a second longer than another.

**Fix.** None was tried.

**Cost.** None.

**What failed.** The attempts above that showed nothing.

**Test.** `tests/known/test_second_visits.py` is expected to fail, and passes with no restarts. The unheard expert has no test.
