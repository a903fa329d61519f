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

**Open probes are one cause.** In the lab every phone is new, and probes one zone until a whole table gives it a receipt. One that restarted meanwhile swept the whole map, as a wiped box does.
When play began, 1.5 s after `init`, 0.8.0 had no open probe. The new code had 682, and still 295 after the boxes had died. In 0.8.0 a new network's tables became whole before `init`, so most probes ended at their first receipt. Now none does, and a probe was repeated only every 9 s.

These are single runs of seed 9701 on one machine of 32 cores, with every message counted and some boxes profiled. New is `f146816c`. *Later* means that play began 16 s after `init`.

| | 0.8.0 | New | Later | And no shortcuts | And six keepers |
| --- | ---: | ---: | ---: | ---: | ---: |
| Good, % | 82.7 | **64.9** | 84.6 | 82.3 | 75.3 |
| In the first three seconds, % | 52, 85, 95 | 17, 53, 71 | 54, 77, 94 | 56, 91, 99 | 38, 75, 85 |
| Open probes at the start | 0 | **682** | 0 | 0 | 0 |
| Devices seen with records in over 300 zones | 12 | **40** | 6 | 7 | 11 |
| `Give`s a second, from 10 s on | None | **5,000** | 400 | Under 400 | Under 400 |
| `late_ready` | 0 | 54 | 71 | 42 | 4 |
| Starts over 5 s by the device's own clock | 0 of 148 | **26 of 135** | 4 of 119 | 4 of 148 | 4 of 148 |
| Longest stall of the lab's director, s | 0.3 | 4.0 | 22.5 | 2.5 | 0.3 |
| Late receipts | 0 | 31 | 89, and 18 late offers | 0 | 0 |
| Cores of the boxes that never died | 5.4 | 7.8 | 8.8 | 7.2 | 7.3 |

- **Much of `late_ready` is the lab's.** The director records when it sees a device ready, and it stalled. That also delays the faults, so the 84.6% is not of quite the same blackout. It was waiting for the disk, to write `nodes.csv` and to sync revocations.
- **Waiting is no fix,** and it warms more than the probes. Four starts were still late, and the boxes still use a third to two thirds more. Their profile is flat. 0.8.0 was not played later.

**Three changes followed, and they do not mend it.**

1. A phone that restarts on the same map goes on probing, from the number in its row. `spec/probes.py` checks the rule, with steps of its own.
   A disk image with an open probe that is rolled back unnoticed is now no safer than any other image, where it used to sweep. An erase of everything still sweeps.
2. A phone probes again when a hub tells it of `init`.
3. The director writes those files in a thread.

Each column is one run on 32 cores, and 0.8.0 was not played again. With *fewer shortcuts* a box gives them to a phone every 0.25 s, in place of every 0.02 s (`_GAP_S`).

| Changes | 1 | 1, 2 | 1, 2, 3 | 1, 2, 3 | 1, 2, fewer shortcuts | The same |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| Seed | 9702 | 9701 | 9701 | 9702 | 9701 | 9702 |
| Core-seconds that the host withheld | 35 | **188** | **176** | **144** | 26 | 3 |
| Good, % | 71.7 | 73.4 | 67.4 | 65.9 | 81.6 | 78.6 |
| In the worst 5 s, % | 15 | 16 | 7 | 28 | 31 | 25 |
| In the first three seconds, % | 21, 50, 78 | 19, 52, 65 | 23, 45, 59 | 16, 42, 54 | 27, 58, 76 | 31, 58, 76 |
| Open probes at 6 s | 238 | 21 | 138 | 202 | 2 | 6 |
| Phones seen with records in over 300 zones | 0 | 1 | 3 | 9 | 0 | 0 |
| `late_ready` | 9 | 19 | 23 | 80 | 38 | 0 |
| Late receipts | 0 | 17 | 127, and 144 late offers | 99 | 0 | 0 |
| Longest stall of the director, s | 0.3 | 3.5 | 0.2 | 0.3 | 5.8 | 1.1 |
| Cores of the boxes that never died | 6.7 | 8.1 | 8.0 | 7.2 | 8.6 | 6.9 |

- **1, 2 and 3 together were no better than before, and broke promises.** Both of its runs lost much time to the host, as did the only other run with late receipts.
- **So no change's own gain in good answers is known.** The two best runs had fewer shortcuts, and also the quietest host. That pair was not played in turn on one quiet machine.
- **All three and fewer shortcuts are shipped,** since the runs below also went better with none. No column here is that mix.
- Starts were late with no stall of the director too, so those are not the lab's. The boxes' extra work is not traced.

**What was not the cause.** Each of these is `ee2e9492` with one constant changed, on seeds 9701 to 9703. Boxes used 13 to 14 cores before any fault in all six runs.

| | An entry is its own giver | All 60 are neighbours: no givers, and no links on demand |
| --- | ---: | ---: |
| Good, % | 73.0, 71.6, 68.3 | 77.6, 74.3, 67.3 |
| In the first second, % | 28, 41, 29 | 32, 37, 31 |
| `late_ready` | 70, 53, 11 | 73, 83, 58 |
| Late receipts | 82, 60, 0 | 91, 38 (and 129 late offers), 40 |
| Cores of the boxes that never died | 8.5, 7.5, 7.3 | 8.2, 7.7, 7.6 |

Nor were claims. About 85% of forwards go to another keeper than the reserved one, but 62 to 75% do in 0.8.0, which sends more pings.
These are single runs of 20 s, in which 60% of the boxes die at 6 s and return from 11 s, and 47 phones restart. Each of the last three rows is on top of the one before.

| | Good, % | In the first four seconds | `late_ready` | Cores of the boxes that never died |
| --- | ---: | ---: | ---: | ---: |
| 0.8.0 | 60.0 | 36, 69, 92, 98 | 4 | 6.2 |
| `f146816c` | 69.3 | 27, 63, 67, 74 | 28 | 8.8 |
| A keeper that needs a claim is worth 0.85, affinity counts double, and a label counts in full for 5 s | 31.0 | 18, 43, 48, 52 | 26 | 7.7 |
| No shortcuts | 58.8 | 35, 69, 85, 95 | 16 | 8.2 |
| Six keepers, and no second tries | 67.1 | 43, 84, 98, 99 | 15 | 7.2 |

So shortcuts may slow the first seconds of a surge: the second and third seconds were better without them in both comparisons.

**Test.** `tests/sim/test_silent_links.py::test_a_phone_that_asks_often_tries_few_questions_twice`. `tests/deposits/test_probes.py`, and `tests/cluster/test_replay.py::test_a_write_that_waits_for_the_disk_holds_up_no_event`. What is left has only those benchmarks.
