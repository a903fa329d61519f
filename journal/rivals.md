# Giving the rivals a fair try

A rival that loses through a poor setting or a bug proves nothing. Settings were chosen on seed 1
and measured on seed 7001. One fix, for overload, followed a first run on 7001.
The results are in [docs/comparison.md](../docs/comparison.md).

## The textbook scheme

Simulated `rush-hour`, 1,000 devices, 15,000 q/s for 4 s. Each row changes one setting from degree 3,
preference 0.5, summaries by context, discount 0.97 and learning rate 0.3.

| Change | Good share | p50 / p99 ms |
| --- | ---: | ---: |
| none (chosen) | 86.5% | 103 / 260 |
| summaries by segment | 71.8% | 118 / 269 |
| summaries by zone | 52.4% | 123 / 273 |
| degree 1 / 2 / 6 / 10 | 86.5 / 86.4 / 86.0 / 85.8% | 100-103 / 247-257 |
| preference 0 / 1 | 86.5 / 86.4% | 102 / 259, 108 / 283 |
| discount 0.9 / 0.995 | 86.4 / 86.4% | 102-104 / 257-258 |
| learning rate 0 / 0.05 | 86.0 / 86.4% | 104 / 262-264 |
| a phone expects nothing beyond a hub's summary | 86.3% | 103 / 257 |
| capacity ignored | 99.998% | 98 / 212 |

Only the grain matters. The last row shows why the rest do not: with summaries by context the
routing is already right, and nearly every miss is a node at its capacity. Degree 3 does as well as
1 and leaves a phone other links when a box dies.

Summaries by context amount to a full index on every fog box, which a textbook would call too fine.
They stay, because coarser ones lose for a reason that has nothing to do with load.

"Capacity" can mean that a node refuses the excess or that it suffers it. Both are kept, as
`textbook` and `textbook-unbounded`, since either alone would hide half of the story.

We expected stale tables in `storm` and did not get them: with changes sent four times a second,
under 2% of entries are wrong. We did not slow the summaries to produce the failure.

## Kademlia

The package as it comes overwrites one gateway's value with another's, crawls the network for every
write, and evicts a contact after one late reply. A team would not leave it so, and `index.py` lists
what was changed. Those changes were made from reading the package; the stock behaviour was not timed.

1,000 processes on 32 cores, `rush-hour`, with alpha 1 and a 100 ms timeout unless stated:

| Setting | Seed | 10,000 q/s | 20,000 | 30,000 | 50,000 |
| --- | --- | ---: | ---: | ---: | ---: |
| k = 20, first version | 1 | | 99.6% | | 0.5% |
| k = 3, first version | 1 | | 4.4% | | 0.3% |
| k = 3, alpha 2 / timeout 300 ms | 1 | | | | 0.2% / 0.4% |
| k = 20, fewer idle wake-ups and resends | 7001 | | 99.8% | 1.8% | |
| k = 3, the same | 7001 | 99.95% | 11.7% at 15,000 | | |
| k = 20, final | 7001 | | 99.8% | 98.7% | 87.4% |
| k = 3, final | 7001 | | 99.8% | | |

k = 20 wins because a look-up becomes a local read, and then alpha and the timeout have no part in
it. The runs at 50,000 q/s were too far past the limit to rank those two for k = 3, so they are untuned.

The step from 1.8% to 98.7% at 30,000 q/s has two causes, which we did not separate. The lab began to
schedule fog boxes ahead of phones, and the rivals began to wait longer before resending, and to drop
expired queries, when short of processor time. Figures from before that step would have halved the
rival's rate, so all runs near the machine's limit were repeated.

## Faults in the rivals that would have flattered Hivewise

- Nodes that started together sometimes formed an island, and good share fell to between 29% and 68%
  in a small city. The simulator starts nodes in order and never showed it. Nodes now try further seeds.
- Taking every node with a capacity over 500 as a hub made 79 phones into hubs, too many for all to
  link to each other, so some refused questions that had answers. Only fog boxes are hubs.
- Calls between gateways were resent after 30 ms, before the expert could have replied.

## Left open

`textbook` broke the one-reply promise in its `storm` run. The run's records were not kept, so the
cause is not known. In `stadium`, `kademlia` loses about half of the answers for some 4 s when the
paused expert resumes; probably the phone is slow to learn that its gateway has dropped the link.
