# No second copy of a query

Superseded in part: an ask that a query waits for now counts as part of it, and a phone on two sides keeps
each try to hubs that the other cannot use. The rule against a second copy still stands.

## The problem

When a keeper is silent, the asker cannot tell whether it passed the query on. Asking another keeper
might save the question, but both would ask the same expert, and a query must never visit a node
twice. So Hivewise resends on the same link only. This measures what that rule costs.

## Options

In the variants the asker also sends the query to another keeper, if it has heard nothing at all
from the first by its first resend (*early*) or its second (*late*). The first reply with an answer
wins. Experts serve both copies, and the copies have no budget.

`python -m bench.ablations second-copy`. Simulated at commit 05f7b57: 1,000 devices, city links, the
mean of two seeds.

| Scenario | Rule | Good share | Worst 5 s | p99, ms | Queries that revisit a node |
| --- | --- | ---: | ---: | ---: | ---: |
| `rush-hour`, 20,000 q/s, 12 s | strict | 99.90% | 99.9% | 222 | 0 |
| | late copy | 99.63% | 99.6% | 256 | 1.0% |
| | early copy | 99.32% | 99.2% | 288 | 4.9% |
| `fog-loss`, 20,000 q/s, 16 s | strict | 99.78% | 99.5% | 230 | 0 |
| | late copy | 99.65% | 99.6% | 265 | 1.0% |
| | early copy | 99.36% | 99.3% | 292 | 4.7% |
| `blackout`, 2,000 q/s, 180 s | strict | 98.95% | 84.5% | 328 | 0 |
| | late copy | 99.14% | 84.5% | 306 | 1.2% |
| | early copy | 99.13% | 84.4% | 295 | 8.4% |

Early copies also took a query past its hop limit in three runs.

## Why strict

The rule costs 0.2 points when most fog boxes die under light load. At peak load it gains 0.1 to
0.6.

The likely reason is that most silence is a lost packet or a keeper waiting for its expert, while a
dead keeper's neighbours soon tell their phones. A copy goes to a keeper that is not the context's
favourite, so it seldom meets a lease or a question to merge with, and lands on the expert. In
`rush-hour`, early copies raised *busy* refusals from 214 to 3,282.

## Wrong guess

The rule was expected to be a price paid for a promise, with a visible dip when a fog box dies. The
worst 5 s hardly move. A copy with a budget might keep the small gain without the loss, but it would
still break the promise, so it was not tried.

# The slowest 1% (0.4.0)

One lost packet on a phone's link is most of the tail. `python -m bench.ablations tail`, simulated at
`0bbd2e0` with 1,000 devices and seed 8301, one run each. Packets stand for processor time.

| `rush-hour`, 20,000 q/s | Good share | p50 / p99, ms | Packets a question, boxes / phones |
| --- | ---: | ---: | ---: |
| Shipped: a lease in use is renewed from 0.7 s | 99.91% | 56 / 163 | 3.58 / 1.55 |
| No asking ahead | 99.94% | 58 / 167 | 3.55 / 1.54 |
| Every packet on a phone's link sent twice | 99.93% | 47 / 107 | 4.65 / 2.88 |
| A resend goes to a second home too, which may not pass it on | 99.89% | 56 / 162 | 3.78 / 1.74 |

| `no-fog`, 2,000 q/s | Good share | p50 / p99, ms | Packets a question |
| --- | ---: | ---: | ---: |
| Shipped: twice between two phones | 99.94% | 153 / 305 | 15.7 |
| Never twice | 94.54% | 194 / 367 | 10.5 |

- **Twice** is the only thing that moves the tail, and it moves the median too, since the faster of two
  copies wins. It costs phones 86% more packets, and their wake-ups are already over half of the
  processor time. So it is used only between two phones, where it decides the good share, and never by a
  node that is short of processor time.
- **Asking ahead** buys 2 to 4 ms for under 1% more packets, and stays.
- **A second home** buys nothing. To keep the promise of no revisits, the copy may not be passed on, and
  the first home may not use the second. It helps only if that home keeps the zone and holds a lease.

## The one case with two homes

A phone whose homes cannot reach each other asks each side in turn, with one list of visited nodes.
Without that, 13% of answers were far from the best for as long as hubs were split by a `block`.

Its first version broke the promise of no revisits, 6 times in two real `blackout` runs of 720,000
questions, and never in the random schedules. A keeper had asked its expert and then been silent. The
first home gave up early, since a slow spell had lengthened its estimate of the round trip, and the second
side asked the same expert. A question now ends once any node has been silent. The first fix looked
only at the reply in hand, which could be an earlier side's better one. The new test caught that.
