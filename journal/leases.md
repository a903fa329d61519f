# The lease is one second

## The problem

Questions are skewed, and a phone can serve about 200 a second. At 20,000 a second the best-known
contexts ask more of their experts than that. A relay that repeats an answer spares the expert, but
the answer may be out of date by as long as the lease.

## Options

`python -m bench.ablations leases`. Simulated at commit 05f7b57: 1,000 devices, city links, 20,000
questions a second, the mean of two seeds. `rush-hour` ran for 12 s, `stadium` for 30 s and `storm`
for 40 s.

| Lease | 0 | 250 ms | 500 ms | 1 s |
| --- | ---: | ---: | ---: | ---: |
| `rush-hour`: good share | 98.98% | 99.42% | 99.67% | 99.90% |
| p50 / p99, ms | 94 / 306 | 82 / 283 | 74 / 260 | 59 / 222 |
| answers that are repeats | 0% | 41% | 50% | 59% |
| hops a query | 1.71 | 1.56 | 1.48 | 1.38 |
| `stadium`: good share | 94.1% | 97.1% | 98.1% | 99.8% |
| worst 5 s | 82.0% | 90.9% | 93.1% | 99.4% |
| `storm`: good share | 99.70% | 99.85% | 99.91% | 99.93% |
| answers that lack a label, given no grace | 0.005% | 0.011% | 0.022% | 0.056% |
| a new best expert is found, p99, worse seed | 0.04 s | 0.07 s | 0.22 s | 0.40 s |

No run broke a promise. The last two rows are the price. They grow about in step with the lease, and
at one second they are well inside the targets of 0.5% and 2 s.

## Why one second

It is best in every scenario, the storm included: an expert that is too busy to answer costs more
than an answer that is a second old. Staleness stays small partly because a keeper ends its lease
when an offer changes, so only the copies further out run their full length. Longer leases were not
tried.

## Wrong guess

The short leases were expected to be nearly as good, as most of the repeats come in the first 250
ms. In `stadium` they are not, and the seeds differ widely: 99.6% and 96.7% at 500 ms. In the worse
seed most misses are timeouts after the lone expert dies. A degraded answer is leased for only a
quarter as long, which probably leaves the runners-up with more than they can carry.

# One ask renews a zone's answers (0.4.0)

Over 95% of 0.3.0's misses at rush hour were `busy`: a weak phone was the only expert for more contexts
a second than it could serve, and each context had its own lease. Now an expert stamps each zone. One
ask that finds the stamp unchanged renews all that the keeper holds from it there.

`python -m bench.ablations leases`. Simulated at `0bbd2e0`: `rush-hour`, 1,000 devices, 20,000 questions
a second for 15 s, seed 8301, one run each. Each row changes one thing.

| | Good share | p50 / p99, ms | Asks a question | Packets a question, boxes / phones |
| --- | ---: | ---: | ---: | ---: |
| Shipped | 99.91% | 56 / 163 | 0.26 | 3.58 / 1.55 |
| A lease for each context, as in 0.3.0 | 99.54% | 66 / 207 | 0.42 | 4.02 / 1.89 |
| No lease | 99.17% | 98 / 287 | 0.66 | 5.25 / 2.38 |
| Homes repeat nothing | 99.87% | 58 / 165 | 0.26 | 4.03 / 1.56 |
| No second opinions | 99.93% | 56 / 162 | 0.26 | 3.41 / 1.47 |

Second opinions cost 5% more packets, since they need no lease: an old opinion is still an opinion.

## What second opinions cost among hundreds of hubs

Messages for one question, counted by kind in `bench.network.costs`'s town, without the asker's watching.

| | 200 hubs, every context new | 700 hubs, 10,000 questions skewed over 3,000 contexts |
| --- | ---: | ---: |
| The query and its reply | 5.2 | 5.9 |
| Resends while the expert was being asked, and `Working` | 3.6 | 2.7 |
| The expert's ask | 2.3 | 1.4 |
| Three opinions | 9.0 | 1.3 |

A keeper pays for opinions once for each context in ten minutes, so they matter only while it is cold. With
a city's questions for each road, and any of four keepers, 37% of the first two minutes' questions are a
keeper's first about their context, and 17% of ten minutes'. The resends were the larger cost, and were cut.
Two ways to cut opinions were dropped:

- *One opinion at first, and the rest only on a disagreement or a second question.* It would save at most
  1.4 packets a question in the first two minutes, and 0.4 over ten. Every first answer would lose most of
  its consensus, and the [wider interval](consensus.md#a-crowd) that a crowd needs. It was not built.
- *A favourite keeper for questions that go by a corner of the grid,* as those on a direct link have. In the
  second town it saved 0.04 of 11.3 packets, probably since questions already go on to the expert's home.

## What failed

- *One lease for all of an expert's zones.* It was built first, and is cheaper: on real processes at
  80,000 questions a second, 94% of answers were repeats against 84%. But answers in two zones then have
  the same `age_ms`, which joined a phone's aliases. An ordinary asker linked home to work for 13% of
  riders with 3 boxes. It is the code before `2c55129`.
- *Fetching each answer by itself.* A keeper that starts cold asks a weak expert once for each context,
  and fills it. A first answer now brings up to 12 of the zone's with it.
- *Letting a refused opinion mark the expert as busy.* Real asks then avoided it too.
