# 2361. A long blackout at a peak goes worse than in 0.8.0

**Status:** partly fixed

**Found by:** [`blackout-60` and `boxes-lost`](../where-the-time-goes.md#the-whole-blackout), on 1,000 real processes

**How it showed.** In the one blackout that finished, 11 restarts took over 5 s to be ready, and 6 to 16% of questions were still missed at the end, where 0.8.0 missed none.
In two of three runs of `boxes-lost`, 27% of answers were labelled, against 6%. Those runs took about a fifth more processor time.

**Cause.** One is traced. A question took over all the time for which its link had owed a reply, though a round trip of that is usual.
So a phone that asks 20 times a second tried 5.8% of its questions twice, with calls to spares. The labels in `boxes-lost` were probably [bug 2100](2100-brief-overload-labels.md).

**Fix.** Only silence beyond two round trips counts, and a phone that is behind makes no second try. These are second tries in 1,000 simulated questions, on four seeds:

| | Second tries |
| --- | --- |
| Before | 47 to 66 |
| Any word on the link restores the whole wait (not kept) | 6 to 21 |
| **Two round trips do not count** | 3 to 5 |
| No earlier silence counts | 3 to 9 |

On 1,000 real processes, old is `e893808a`. New has both bugs' fixes, and in the blackout also the entries' repeats (`11c26540`).

| | Old | New |
| --- | ---: | ---: |
| `boxes-lost`, seeds 9601 to 9603: good in the worst 5 s, % | 86.1, 89.9, 92.3 | 90.2, 95.0, 94.8 |
| Good answers that were labelled, % | 16.3, 13.4, 5.9 | 9.6, 1.2, 1.3 |
| Cores of boxes | 2.6, 2.5, 2.7 | 3.6, 3.1, 3.2 |
| `blackout-60 --seconds 60`, seeds 9701 to 9703: good, % | 78.2, 84.2, 81.8 | **69.1, 69.0, 66.4** |
| In the worst 5 s, % | 18, 40, 44 | 14, 10, 10 |
| In the first second, % | 69, 95, 81 | 10, 33, 11 |
| Good answers that were labelled, % | 62, 64, 43 | 66, 64, 69 |
| `late_ready` | 4, 2, 5 | **74, 63, 40** |
| Other broken promises | 18 late offers in the first | 82, 0 and 120 late receipts, and [bug 2400](2400-a-false-pool-in-a-blackout.md) |
| Second tries, thousands | 28, 25, 30 | 20, 22, 21 |
| Cores of boxes | 5.4, 5.4, 6.7 | 8.6, 8.1, 8.1 |

**What is left.** The blackout is still worse than in 0.8.0, and the whole one was not played again. Boxes do more work, which fills the machine's 32 cores, and phones then lack time.
These leads are from single runs with 44 to 60 boxes. None is confirmed as the cause.

- **Sweeps through givers.** In the lab every phone is new, and its probe stays open for over 10 s after `init`. One that restarts meanwhile sweeps the whole map, as a wiped box does. 0.8.0 does that too, with no givers.
  In one overloaded run, 111 devices swept 382 zones each, and the boxes used 11 cores for a minute with no questions.
- **Polls.** While the boxes returned, simulated phones carried 2,179 notes a second, against 206 in 0.8.0. Each giver polls for itself.
- **Claims.** With no fault, 44% of forwards went to another keeper than the reserved one, against 28%. Each costs a ping.
- **A cold start.** Cryptography was under 3% of the boxes' time in the first 3 s, so dialling ahead was not tried. First consultations are the likelier cost.

**Test.** `tests/sim/test_silent_links.py::test_a_phone_that_asks_often_tries_few_questions_twice`. What is left has only those benchmarks.
