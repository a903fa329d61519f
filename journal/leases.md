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
