# The figures of 0.9.0

**On 1,000 real processes, 0.9.0 is no faster than 0.8.0.** It takes a quarter more processor time, and misses more in a surge's first seconds and in a blackout. One hub with its replies cached beats NATS.

New is `c12b9825`. A few fixes came after it, which were not measured. Old is 0.8.0 itself, `afb2dc27`, and the first version is `8ed3a56`, which has no compiled build. The rivals are those of the new code.
They took turns on an otherwise idle 32-core AMD EPYC virtual machine, and the blackouts on a second one. Each version made its own world from the seed, had its default `capacity`, and was judged by its own checker.

Every run is here, in the order of its seeds, which were fresh. The runs called `bench.compare`'s `measure` directly, to keep the checker's report, which has the labels, hops and each second's share.
*Withheld* is the processor time that the host kept from the machine during a run.

## A rush hour

```sh
python -m bench.compare --designs hivewise nats kademlia --scenarios rush-hour --rates 10000 --seconds 15 --seed 29401   # to 29403

# The first version
hivewise lab generate rush-hour world --devices 1000 --rate 10000 --seconds 15 --seed 29401
hivewise lab replay world --out run
hivewise lab check run --json
```

| | New | Old | First | NATS | Kademlia |
| --- | --- | --- | --- | --- | --- |
| Good, % | 99.48, 98.96, **94.57** | 99.998, 100, 99.999 | 53.4, 45.4, 38.9 | 100, 100, 100 | 100, 100, 100 |
| In the worst 5 s, % | 98.5, 96.9, 83.8 | 99.99, 100, 100 | 5.8, 2.6, 1.9 | 100, 100, 100 | 100, 100, 100 |
| p50, ms | 60, 57, 61 | 58, 57, 57 | 100, 94, 93 | 49, 49, 50 | 49, 49, 49 |
| p99, ms | 215, 254, 276 | 140, 134, 136 | 374, 374, 374 | 139, 139, 140 | 126, 126, 127 |
| Labelled, % | 1.28, 0.40, 0.48 | 0.00, 0.02, 0.01 | 0.96, 1.36, 2.03 | | |
| Mean hops | 1.39, 1.38, 1.40 | 1.69, 1.68, 1.68 | 1.28, 1.18, 1.11 | | 1.03, 1.03, 1.03 |
| Cores | 16.7, 14.7, 17.2 | 13.4, 12.6, 13.0 | 19.3, 19.3, 20.5 | 8.2, 7.3, 8.4 | 7.6, 6.7, 7.4 |
| Of boxes | 7.0, 6.2, 7.5 | 5.0, 4.6, 4.8 | 4.9, 4.9, 4.9 | | 2.3, 2.0, 2.3 |
| Of phones | 8.6, 7.6, 8.7 | 7.5, 7.1, 7.3 | 13.2, 13.1, 14.2 | 4.4, 4.0, 4.5 | 4.3, 3.9, 4.2 |
| Withheld, core-seconds | 53, 2, 10 | 12, 2, 4 | 3, 15, 29 | 4, 1, 18 | 14, 1, 5 |

No version of Hivewise broke a promise. The checker found riders' names in both rivals, and 1, 2 and 5 revisited nodes in Kademlia.

The new code's misses are timeouts and `unavailable`, and nearly all come at the start. Its first three seconds were 92, 99.9 and 100% good, then 85, 99.7 and 100%, then 40, 80 and 98.9%. Each later second rounds to 100%.

The cause is not traced. Play begins soon after `init`, so these seconds are also a new network's first. In a small trial of `bench.hub`, uncompiled, a lone box refused with `catching_up` for about 7 s after `init`, and 0.8.0's answered at once.

## Sleeping phones, and 12 of 20 boxes lost

```sh
python -m bench.compare --designs hivewise --scenarios asleep-lost --rates 1000 --seconds 20 --seed 29404   # to 29406
```

There was time for only the first seed on 0.8.0, and for no rival.

| | New | Old, 29404 |
| --- | --- | --- |
| Good, % | 96.11, 98.64, **86.85** | 95.19 |
| In the worst 5 s, % | 91.4, 97.4, **68.9** | 89.6 |
| p50, ms | 54, 54, 53 | 57 |
| p99, ms | 254, 231, 269 | 287 |
| Labelled, % | 2.8, 2.1, 4.6 | 2.8 |
| Cores | 1.9, 1.9, 1.8 | 1.5 |
| Commonest misses | `no_route`; `catching_up`; `hop_limit` and `no_route` | `no_route` |
| Withheld, core-seconds | 4, 5, 3 | 46 |

No promise broke. The misses last about 5 s from the loss. **This is far below the [99.7 to 99.9%](where-the-time-goes.md#when-12-of-the-20-boxes-die) that both versions had on three other seeds.**
0.8.0 fell too, so the seed matters, perhaps by which boxes die. That is not traced, and is kept with bug 972.
The worst seed does the same with `--simulate 4`, where processors are no limit: 87.1% good, and 71% in the worst 5 s. 0.8.0 has 77.4 and 51% there.

## Busy boxes lost

Here new is `67e9a7df`, the release's last source, on a third machine. In each turn 0.8.0 ran, then the new code, and then Kademlia.

```sh
python -m bench.compare --designs hivewise kademlia --scenarios boxes-lost --rates 10000 --seconds 20 --seed 29421   # to 29423
```

| | New | Old | Kademlia |
| --- | --- | --- | --- |
| Good, % | 98.85, 97.87, 97.16 | 97.10, 96.81, 94.88 | 99.20, 98.80, 99.17 |
| In the worst 5 s, % | 97.0, 94.8, 93.2 | 93.0, 92.7, 89.4 | 97.9, 97.0, 97.8 |
| p50, ms | 58, 59, 59 | 63, 62, 65 | 49, 49, 49 |
| p99, ms | 310, 283, 291 | 300, 296, 304 | 236, 329, 229 |
| Cores | 10.8, 11.5, 11.7 | 10.3, 10.2, 10.5 | 5.5, 5.4, 6.0 |

The new code is better than 0.8.0 on each seed, but reaches the aim of 97% in the worst 5 s on only one. Neither broke a promise. Labels were not counted.

## The squeezed blackout

```sh
python -m bench.compare --designs hivewise --scenarios blackout-60 --rates 20000 --seconds 60 --seed 29411   # to 29413
```

It is the world of `bench.targets blackout-60 --seconds 60`, with 60 boxes. [Bug 2361](bugs/2361-a-long-blackout-at-a-peak.md) has the earlier runs.

| | New | Old |
| --- | --- | --- |
| Good, % | 65.2, 74.3, 81.0 | 73.5, 80.0, 80.7 |
| In the worst 5 s, % | 9.4, 22.5, 29.9 | 20.9, 21.4, 27.0 |
| In the first second, % | 16, 18, 31 | 60, 51, 86 |
| In the third, % | 44, 49, 76 | 93, 88, 99.2 |
| p50, ms | 126, 133, 121 | 119, 101, 92 |
| p99, ms | 295, 298, 318 | 307, 345, 362 |
| Labelled, % | 69.4, 48.3, 49.3 | 69.2, 67.2, 63.1 |
| Mean hops | 1.65, 1.65, 1.67 | 1.76, 1.76, 1.77 |
| Misses by `busy`, thousands | 233, 143, 108 | 166, 133, 130 |
| Misses by timeout, thousands | 98, 95, 72 | 75, 57, 51 |
| Cores of processes that never died | 19.4, 21.0, 21.2 | 18.8, 18.9, 19.5 |
| Of those boxes | 6.9, 8.5, 8.2 | 5.4, 5.3, 5.4 |
| **Late restarts** | **18, 12, 3** | 74, 0, 0 |
| **Late offers** | 0, **51, 121** | 0, 0, 0 |
| **Late replies** | 0, **831**, 0 | 0, 0, 0 |
| Withheld, core-seconds | 44, 72, 12 | 122, 82, 25 |

Every new run broke a promise of time. None had a loss, a wrong answer or a missing label.

## One hub on one core

`python -m bench.hub --flat-out --seconds 3 --crowds 14`, three times in each version. Its draws take no seed. The yardsticks ran with the new code. 0.8.0's benchmark has no warm part.

| | Right answers a second |
| --- | --- |
| The same packets in C | 152,331, 147,807, 149,823 |
| Valkey | 71,189, 73,484, 73,904 |
| New, warm | 42,526, 41,517, 47,027 |
| NATS | 31,889, 33,721, 32,799 |
| New, cold | 25,819, 28,821, 29,462 |
| Old, cold | 24,863, 26,378, 27,403 |

The kernel shed 16 or 17 questions in each run of a hub. Every other answer was right.

## Calls and commands

`python -m bench.interfaces --beside V080 --parts ask observe`. These are medians of three alternating rounds, whose ranges it does not print.
The app and all its nodes shared **one core of a busy machine**, so only large differences count.

| Wait | Old | New |
| --- | ---: | ---: |
| `Client`: one question, 20, 500, ms | 2.7, 3.0, 17 | 2.5, 2.3, 16 |
| `embed`: the same | 1.2, 1.5, 16 | 1.2, 1.3, 13 |
| `Client`: a route of 20, of 500, ms | 12, 86 | 12, 69 |
| `embed`: the same | 2.4, 97 | 2.4, 70 |
| `BlockingClient.ask`, ms | 2.5 | 4.1 |
| `GET /v1/ask`, ms | 2.3 | 2.0 |
| `hivewise ask`, ms | 328 | 113 |
| `embed`, from a cold start to an answer, ms | 642 | 565 |
| `observe` of one row: a new store, after 100,000, ms | 8.7, 18 | 12, 28 |
| `observe` of 100,000: in journeys, scattered, s | 7.3, 10.3 | 9.3, 13.3 |

## Simulated

These are of the new code alone, on each benchmark's own seeds, which are not fresh.

| `python -m` | Result |
| --- | --- |
| `bench.waits --questions 3000` | p50 / p99 of 40 / 60 ms on city links, and 48 / 69 at 512 kbit/s. With bursts of loss of 20 and 100 ms, 47 / 123 and 47 / 132. |
| `bench.surges ninefold --seeds 3` | 67% of the most that the city can give, and 37% in the worst second |
| `bench.losses 60 --devices 500 --boxes 30 --rate 700 --seconds 18 --seeds 3` | The median and the worst: 1.1 and 1.4% missed in the worst 5 s, and 3.2 and 5.3% labelled |
| `bench.cut_deposits --boxes 4 20 --cut 0.05` | 0.0% labelled at both sizes |
| `bench.sick_boxes --boxes 4 20` | A dead box costs nothing. As means of three seeds, a sick one costs at most 0.4% missed and 0.8% labelled. The worst seed labelled 2.4%. |

## Against the targets

| Measure | Target | Measured | Holds |
| --- | --- | --- | --- |
| One hub, warm | Twice NATS | 1.33, 1.23, 1.43 times | No |
| One hub, cold | 1.7 times 0.8.0 | 1.04, 1.09, 1.08 times | No |
| The highest rate that is 99% good | 1.5 times 0.8.0 | Not searched for. From an abrupt start at 10,000, two new runs were under 99%, and no old one. | Not shown |
| Processor time in `rush-hour` | 0.7 of 0.8.0's | 1.25, 1.17, 1.32 | No |
| p99 of a phone that seldom asks | 80 ms | 60 ms, simulated | Yes, but not with bursts of loss |
| A trip of 500 legs | 2.5 times as fast | 1.2 times | No |
| `observe` of one row | 3 times as fast | 0.6 to 0.7 times | No |
| `hivewise ask` | Twice as fast | 2.9 times | Yes |
| The squeezed blackout: good; worst 5 s | 95%; 75% | 65 to 81%; 9 to 30% | No |
| Its promises and labels | None broken; no more than 0.8.0 | Broken in each run; 0.2 points more in one, and fewer in two | No |
| An abrupt start at 20,000, its third second | 99% | 44 to 76%, in the blackout's world before any fault | No |
| A sick box, beside a dead one | One point more | 0.8, with 4 and 20 boxes. 200 were not run again. | Yes, on the mean |
| 5% of deposits cut short | Under 2% labelled | 0.0% | Yes |
| A ninefold surge, simulated | 80% | 67% | No |
| Labels after losing 60% of boxes, simulated | Under 10% | 5.3% at worst, but these boxes are not busy | Not shown for busy ones |

Not run on this code: `no-fog`, the whole `blackout-60`, any rival at a high rate, NATS under faults, and [a waking's cost or a route's bytes](one-path.md).
