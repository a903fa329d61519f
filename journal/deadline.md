# Replying in time on a starved machine

All runs had 1,000 processes on a 32-core AMD EPYC. Other work took 4 to 14 of the cores in the runs
where that was sampled, so single runs differ. Current figures are in `journal/audit.md`.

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

## After a sleep

The router's clock counts a device's sleep, and the event loop's does not. A timer that had fallen
due in the sleep still looked armed, so the next question's earlier deadline did not move it, and
replies came up to 1.9 s late. The reactor now compares its timers with the router's clock at every
wake-up, and on another loop an overdue timer is set anew. An HTTP caller also has a timer of its own
behind the router's, so no fault in routing can leave it waiting.

A load generator stands for 250 devices' apps but had one process's share of the machine. When 36 fog
boxes died it waited 243 ms, and 370 replies were late. It now asks for nine times the weight.

## In the tests

No timer fires in a process that does not run, so a bare assertion on real processes would test the
machine. The client's timer is tested on a loop with a virtual clock and planted stalls. The replay
tests fail on a late reply unless a stall of its own load generator held it up by all of its lateness. In four runs
on two busy cores it was held up for at most 8 ms, and no reply was late.

## Earlier audits

These had `--devices 1000 --rate 10000`. The slower machine also has 32 cores, and there the two
commits took turns.

| Machine | Commit | Seed | Good share | Late replies |
| --- | --- | --- | --- | --- |
| The EPYC, with 5 to 10 cores taken | 5dec7e1 and the wider margins | 41 | 92.6% | 17 by the client, up to 21 ms late; 3 over HTTP, up to 112 ms |
| The EPYC, with 4 to 8 cores taken | The same | 42 | 93.8% | 5 over HTTP, 12 to 221 ms late |
| A slower one, three runs | 5f2e167 | 42 | 91.8, 84.3, 87.1% | 13, 28, 48 |
| A slower one, three runs | 7c1a6f6 | 42 | 85.7, 86.5, 87.0% | 32, 20, 21 |
| The EPYC, with no other large job | becd7e4 | 9521 | 98.8% | 1 over HTTP, 12 ms late, after a wait of about 290 ms for a processor |
| The same | becd7e4 | 9522 | 99.3% | None |

In the four on the EPYC, every other check held. Four of the six on the slower machine had one restart
that was ready only after 5.7 to 5.9 s. One run of 5f2e167 had one answer older than its `age_ms` said.
A likely cause has since been fixed in the driver, but is not confirmed.

At becd7e4 the worst 5 s were 92.0 and 93.8% good, and 8.7 and 8.4% of good answers had a needless label.

The runs at 4de1ef7 had no late reply, but they also had the EPYC to themselves. So they cannot tell
better code from a quieter machine.

| Small runs, on earlier code | Questions | Good share | Outcome |
| --- | --- | --- | --- |
| `bench.audit`, on 3 cores | 42,000 | 99.4% | Every check held. |
| Seed 1, on a copy with six planted bugs | 42,000 | 99.2% | All were found: no labels, long leases, a late timer, counted versions, a lost row, ignored private areas. |
| `bench.audit.score` on the small `blackout`, seed 11 | 36,000 | 99.0% | No promise broke, and every count equalled the checker's. |
| The same on the awkward world | 7,500 | 96.8% | The same. |
| Both, with labels stripped and replies dropped, delayed and looped | 43,500 | | Both scorers found 1,288 missing labels, 197 missing or late replies and 103 loops. |
| At becd7e4: the small `blackout`, seed 9523 | 36,000 | 99.0% | No promise broke, and the scorers agreed. Needless labels: 12.1%. |
| At becd7e4: the awkward world, seed 9524 | 7,500 | 97.5% | The same. Needless labels: 58.8%. |
| At becd7e4: the rolling upgrade, seed 9525 | 30,000 | 99.9% | Every check held. |

The awkward world's needless labels rose with ee3803a, which starts a keeper over when it returns from
the small side of a cut. Simulated with seeds 1 to 5, its parent gave 24, 21, 24, 24 and 23%, and it
gave 54, 25, 80, 85 and 46%. Good share moved by at most 0.2 points, and no label was missing.

The routing fixes from becd7e4 to 943f6c5 changed that little. On the awkward world of seed 9554,
simulated with seeds 1 to 5, needless labels were 39, 73, 33, 70 and 80% before, and 39, 73, 33, 84 and
80% after. Good share moved by under 0.1 points, and no label was missing.
