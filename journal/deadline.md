# Replying in time on a starved machine

All runs had 1,000 processes on a 32-core AMD EPYC. Other work took 4 to 14 of the cores in the runs
where that was sampled, so single runs differ. Current figures are in `docs/audit.md`.

## The problem

The audit at 10,000 questions a second had 12, 28 and 50 late replies in three runs, by up to 459 ms.
It excused them, because each was late by less than the process had waited for a processor. The
promise has no such exception, so the excuse went first.

## Where the time went

In the run with 50, all were over plain HTTP, and 47 came in the six seconds in which twelve fog boxes
restarted. Their nodes had waited up to 922 ms in the run queue. Later runs traced each HTTP question,
with the clock, the thread's processor time, its run-queue wait, its collections and its naps.

| Suspect | Found in the latest replies |
| --- | --- |
| The run queue, while the question was held | Nearly all of it: up to 630 ms, against at most 14 ms of work |
| Before the node read the request | Up to 377 ms, which no deadline counted |
| The asking program's loop | Up to 529 ms, once the phones had more weight than it |
| Naps | Mostly none, and at most 60 ms |
| Collections | Under 1 ms |
| Long turns, or the disk | No room for them: work and run-queue waits were as above |

Two causes lay behind the waits.

- **Linux shares processors among sessions first.** All 980 phones were one session, with the weight
  of one process, and each restarted node was a session too. The phones' niceness played no part.
- **One HTTP question stopped a node's long naps for a minute.** With one question in a hundred over
  HTTP, most phones went without, and used 2 to 3% of a core each just when the machine was full.

## Options

Each row is one run of the audit.

| Seed | Phones' sessions | Other changes | Late replies | Good share |
| --- | --- | --- | --- | --- |
| 42 | 1 | None | 50 | 92.4% |
| 41 | 32 | None | over 2,450: the apps starve instead | 89.1% |
| 41 | 8 | Deadline from arrival, margins that grow | 6 | 94.4% |
| 41 | 24 | The same, and a session for each of the audit's apps | 9 | 90.2% |
| 42 | 8 | Wide HTTP margin, one timer for a loop, and a 0.4 ms slice for phones | 19 | 89.0% |
| 42 | **4** | **No short slice, and a connection ends a nap** | 5 | 96.7% |
| 41 | 4 | The same, a wider margin in the client, and newer routing and handshakes | 20 | 92.6% |
| 42 | 4 | The same | 5 | 93.8% |

More weight for phones comes out of the hubs and the apps, so the lab gives them just enough. The
short slice (`sched_setattr`) did not help: a phone's share stays the same, and it is interrupted
between making a reply and writing it. Sessions for the audit's apps were not kept, as that would mend
the audit and not the product.

**The margin** follows the worst recent wait, since the average hides the one wait that matters. A
stall is usually announced: an app's loop was late by 14, 18, 24, 51 and then 80 ms. So all clients on
a loop share one timer, which fires every 10 ms while a question waits, and pulls in the endings of
questions in flight. At three times the worst wait, two replies were still 2 and 4 ms late, so it is
five times.

Over HTTP there is often no warning. Questions run out of time 0.4 s after a hub dies, which is just
when every phone learns of it and wakes. So the margin there starts at 100 ms. In calm periods 0.02 to
0.04% of answers take over 300 ms, which is the price.

| Seed 311 or 312 | Before | After |
| --- | --- | --- |
| `rush-40k --seconds 25` | 99.35% good | 99.47% |
| `blackout --seconds 75`, whose faults then overlap | 88.6% | 90.8% |

Those had the margin at three times the worst wait. At five times, `rush-40k` gave 99.51%, on a
quieter machine.

## What is left

Late replies are fewer, but not gone. While the fog boxes return, the machine has more work than
processors, and someone must wait. A phone that shares a processor with a starting node can wait
400 ms at a stretch, which no margin covers. The weight that the phones gained also lengthened the
stalls of the audit's apps, from 13 ms at worst to 30 to 103 ms, and one that came unannounced made 17
replies late. Less work in that storm would help more than any other margin.

## In the tests

No timer fires in a process that does not run, so a bare assertion on real processes would test the
machine. The client's timer is tested on a loop with a virtual clock and planted stalls. The replay
tests fail on a late reply unless their load generator was itself held up for over 15 ms. In four runs
on two busy cores it was held up for at most 8 ms, and no reply was late.
