# Measuring a city that sleeps

The good share counts only the offers of running devices. Real phones are frozen nearly all day, so a
router can score 99% while most of what the city knows is out of reach. The
[fleet share](../docs/measures.md) counts paused phones too.

## The router that asks every phone live

Each [scenario](../docs/scenarios.md) has its defaults: 1,000 devices, 12,090 segments, and 250 questions
a second for 600 s. One simulated run each, scored whole, in percent. No promise broke.

| World, links | Good | Fleet | Its worst 5 s | By context | Answered | Labelled | Unlabelled and over 50% off | Most held |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `asleep`, city | 99.1 | 12.1 | 6.0 | 10.1 | 42.1 | 64.4 | 2.2 | 34.1 |
| `asleep`, mobile | 98.9 | 12.1 | 6.0 | 10.1 | 42.0 | 64.2 | 2.2 | 32.9 |
| `asleep-routes`, city | 98.6 | 14.8 | 5.2 | 11.0 | 51.4 | 64.9 | 2.0 | 34.1 |
| `asleep-news`, city | 99.1 | 12.1 | 6.0 | 10.1 | 42.8 | 65.1 | 5.1 | 34.1 |

```sh
hivewise lab generate asleep world && hivewise lab simulate world --out run && hivewise lab check run
```

Of 2,446 routes, with a mean of 49 legs, one was whole. On mobile links a phone's radio was on for 14.7% of the time, though
the phone ran for 5%. No label was missing, even by the full rule, which this router does not promise.
An earlier study, with a world of its own, found a fleet share of 31%. Compare routers only on one world.

## Choices

- **A cold waking is a `kill` and a `start` at one moment.** Killed earlier, the phone would leave the fleet share's denominator.
- **The full rule for labels, and late receipts, bind only a run that has deposits or receipts.** This router gives
  none, so otherwise each of its runs would break promise 5. Such a run reports 0 receipts due.
- **A route is ten or more questions at one moment,** so a world needs no new column.
- **Holding too much is a warning,** and schedules ignore it. They have two dozen contexts, so among 200 boxes one
  phone's offers already exceed 20/N of them.

## `outdated consensus` was the checker's mistake

It was reported 2 times in `asleep` and 26 in `asleep-routes`. The checker pooled the 24 most confident offers again, in search of
a reply's figures. In a sleeping city those are mostly sleepers'. In the two replies that were traced, the lawful pools that were
listed had an offer ranked 30th or lower, and the search found only a chance match with a replaced one.

It now first tries the devices that ran in the last minute. That ended all 28. In `asleep` it also explained 362
replies that no offers had seemed to give. The study's two runs were not checked again.
