# Delivering offers among thousands of hubs

## The problem

With 4,000 boxes, 32,000 phones took over five minutes to settle, and losing 250 boxes left 42% good
in the worst 5 s. We ran it again with each process logging its messages and queues every 2 s, and a
sampling profiler on two of them.

| Seen | Cause |
| --- | --- |
| A quarter of the phones' time went to decoding rosters | `roster_of` had moved to another file, and its cache had stayed behind on the next function. |
| A fifth of an idle hub's time went to `Contacts.unbroken` | It went over every return of the last 130 s at each tick, and a city has hundreds as it forms. |
| Agents had 490 keepers waiting each | A keeper is two links away, so each cost four packets. Each change of a phone's homes cost the same again. |
| A third of the phones never settled, on hubs that were half idle | About 18 keepers were owed by nearly every agent. One process took 20,000 packets a second, four times the usual, and sent few answers. We take these for probes: 3,900 agents repeated theirs every 3 s. |
| Every answer was labelled | Owed keepers were folded into 64 bits. |

## The options

| For a zone's four keepers | Packets | |
| --- | ---: | --- |
| A batch for each | 16 | Kept for neighbours, and after a shared batch fails. So a list of up to 128 is unaffected. |
| One keeper copies to its fellows, and gathers their answers | 10 | Not built. The first must hold state and a timer. |
| **One batch calls at each in turn, and the last answers for all** | 7 | A dead stop that nobody yet doubts delays the rest by a retry, about 1 s. |
| Hubs on the way hold batches back, to share packets | about 16 | Not built. A link carries under one a second. |

| For the keepers that are owed offers | Bytes | Others that label, for 25 owed |
| --- | ---: | ---: |
| Seats folded into 64 bits | 8 | 33% |
| A list of seats | 50, with no bound | 0% |
| **A Bloom filter of 160 bits** | 20 | 5% |
| One of 256 bits | 32 | 2%, but two epochs of 4,000 hubs no longer fit a packet |

Those shares are computed. Two smaller changes came with the shared batch. A far keeper learns of an added or
a dead home from the next refresh. And one that has been silent for 9 s is probed less and less often, down to every 15 s.

## What it gained

`python -m bench.network.costs --hubs 512 --phones 2000`, in packets. The caches change none.

| | Before | With shared batches and checks |
| --- | ---: | ---: |
| A join, in its first 15 s | 203 | 152 |
| A second of an idle phone | 2.03 | 1.27 |
| A published change | 28.6 | 21.4 |
| A rare asker's question | 46.8 | 46.7 |

Against 0.4.0, with the default 200 hubs and 1,000 phones, in packets. Idle hubs are far cheaper, and joins
and changes are dearer. A third of all hubs are neighbours at this size, which leaves little to share.

| | 0.4.0 | Now | Aim |
| --- | ---: | ---: | ---: |
| A second of an idle hub | 150 | 48 | 60 |
| A join | 143 | 167 | 100 |
| A second of an idle phone | 1.03 | 1.34 | |
| A rare asker's question | 59 | 45 | 15 |
| A published change | 17 | 24 | |
| A lost box | 11,200 | 9,000 | |

In three runs each, an idle hub took 0.9 to 1.5 ms a second against 2.8 to 4.3, and a join 11 to 15 ms against
5 to 9, with no cryptography. The other times are small differences of large sums, and noise swamped them. 0.4.0's
hubs were still changing links while their idle cost was taken, which may flatter its other rows.

Single runs of 4,000 boxes on 16 machines. The first two share a world, and had the profiler, which stalls
what it samples. The changes of the second row were measured together.

| Build | Idle hubs, cores | Phones settled in | Good before the loss | Worst 5 s after | Needless labels |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 38.9 | Not in 230 s | 98.0% | 71.5% | 100% |
| The two caches, and shared batches | 31.1 | 105 s | 99.87% | 90.0% | 5.3% |
| With the Bloom filter and other work on repair, another world, and no profiler | 30.3 | 108 s | 99.92% | 93.8% | 1.3% |

## Wrong guesses

We suspected the courier's scan for overdue posts, slower views, deputies, and the phones' new backoffs.
The scan was 2% of a joining hub's time, and the others did not show in the profile. We also took the
deeper dip for a fault in repair. The hubs had not finished the joins when the machine was lost.

## Left as it is

- In a crowd, a phone's advised homes take over a second to answer, so it gives its summary to its seed
  first. Agents then hold 16 summaries where 9 would do, and the first agent reports a loss that no keeper
  needs. Waiting longer would use up the grace.
- Asking a dead expert through a corner and a home spends three of a question's eight hops, which may leave
  too few for the runner-up. Its agent reports it lost after 36 s.
- An idle phone does not know that a home has died until it next sends, so its first question may go there.
- Heartbeats are over half of all packets. Fewer would need a longer epoch.
