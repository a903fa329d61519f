# From 20 hubs to 4,000

Superseded by [list.md](list.md). This is about 0.3.0's router, simulated. [Packed runs](packed.md) came after it.

## The problem

The routing was built among 20 hubs, where every node can link to every hub. Its rules for a larger
line had been written but never run. A city of 100,000 devices takes 20 minutes to simulate,
so we looked first at small worlds that each exaggerate one thing: 1,000 or 4,000 hubs with few
phones, and 4,000 devices on 200 or 2,000 segments.

The first of these already gave 100% good answers, with exactly three keepers on all 496 zones. Every
fault that follows was a cost, and the good share showed none of them. We found them by counting
links, and messages by type, for each kind of device.

## What was wrong, and what we chose

| Symptom | Cause | Chosen | After |
| --- | --- | --- | --- |
| Among 1,000 hubs the median had 124 hub links, and the earliest up to 393. | A hub is heard of through its links, so links attract links. | A hub with half as many again as it wants ends idle ones. Those sent away choose others. | Among 4,000: median 138, highest 181. |
| With 4,000 hubs joining, each virtual second cost more than the last: 18 s, then 49 s. | A stretch shrank only after 5 s without change, so the first hubs kept the whole line while anyone was joining. They told each newcomer about every fellow keeper, which was everyone. | A hub with over 40 fellows shrinks after 1.5 s. A message names at most 64 fellows. Far hubs are not told the news. | 15 to 40 s for each virtual second, and all 1,995 zones had three keepers at 23 s. |
| Phones that ask twice a second went from 24 links to 50 in 10 s among 120 hubs, and saved a quarter of the queries. | They dialled toward 96 hubs, whatever the size of the line. | They do so only if the stretches they see imply at most 96 hubs. | A hop between fog boxes costs 8 ms instead. |
| A phone that is nobody's expert took the first hubs that a seed named. By reading, not by measurement. | A seed can name only its own 140 neighbours. | It asks for the keepers of a random zone. | `tests/scale` checks the spread. |
| On a map of 8 zones with 80 hubs, phones held 42 hub links and sent 1,230 B/s of upkeep, and 640 of 4,000 never settled. | The 24 keepers looked like few hubs, so phones dialled all hubs. The 56 that keep nothing then made them look like many. | Only hubs that keep a zone are counted or dialled. | 24 hub links and 68 B/s, and the good share rose from 99.79% to 100%. |
| A rare timeout whose path was the asker alone. | A phone released a link, and the hub said goodbye under the next query. | The phone says goodbye itself, when it has no query open there. | |
| The best-linked phone had 71 links among 1,000 devices, and 1,191 among 200,400. | All who drive a busy road are introduced to the same few experts. | A phone takes at most 96 peers. | Among 6,000 devices the highest fell from 329 to 138. The larger runs were not repeated. |
| Choosing a relay took a fifth of a seed's time. | Each query weighed all 140 hubs. | It weighs the 20 nearest the zone, and any of which it has learnt something. | |

## Options that we left

- **Shrink a stretch step by step**, to what was wanted 5 s before. It is the tidier rule, but the
  founder would still keep the whole line for 6 of the 9 s in which 4,000 hubs join.
- **Join more slowly in the simulator.** That hides the cost, and fog boxes do all start together when
  power returns.
- **Let a phone far below the bar ask less often.** Renewing bars is the one upkeep that grows with
  the number of phones on a road. But a keeper's doubt about a fallen bar would have to last as long,
  and so would a new keeper's catching up. That trades a load that fog boxes can carry for minutes of
  degraded labels.

## Fitting the runs into one machine

The profile of a large run is flat. Its hottest lines only follow a pointer, so the time goes on cache
misses, and no change to routing promised over 5%. We took what lay outside it.

| Change | Measured |
| --- | --- |
| Debian's optimised CPython 3.11 in place of a plain build | 53 s of processor against 64 s, on 1,500 devices |
| And jemalloc on huge pages | 51 s, with 9% more memory. CPython 3.13 took 57 s, or 50 s with mimalloc. |
| And observations that are due together in one call, as in the cluster | 44 s |
| The checker tallies history in slices, searches in order, and skips the spans of devices that never stop | 29 s and 2.3 GiB against 98 s and 6.6 GiB, for the same report on 6 million offers and 62 million observations |
| Shards share one table of devices, and records are merged in batches | Not measured apart |

Each was timed once, on a busy machine. The runner of the time started a case only when the memory set aside
for it is free.

Past 280,000 devices the generator thins everyone's history. That would have made the largest run
an easier city than the smaller ones, so the benchmark asks for all of it.

## Wrong guesses

- We expected gossip among 4,000 hubs to leave zones with too few or too many keepers. It never did.
- We blamed other work on the machine when shards ran at 35% of a core. Half of the machine was idle:
  shards wait for the slowest, and the seeds' shards and each garbage collection made one slow. Seeds
  now have shards of their own, and all shards collect together. With the cheaper choice of relay, a
  virtual second of joining fell from about 33 s to 17 s, with two runs side by side.
- A node's routing state first included the map, which all nodes share. The three `rush-hour` lines
  for 1,000, 10,000 and 100,000 devices were stored before that was fixed, and have had the map's size
  taken off since: 922, 1,987 and 4,002 KiB.
- We ran too much at once. The `storm` of 100,000 devices played to its end, but the rival's 39 GiB
  beside it left no memory for the checker, and the run was lost unscored.
- We did it again. The run of 400,800 devices played to its end beside that storm's second try, and was
  stopped for lack of memory as it wrote its records.
- That second try slowed from 7 s to 21 s a virtual second, with its shards at 30% of a core. Fog boxes
  join at a steady rate and were dealt to shards in turn, so each shard's boxes all ticked in the same
  few milliseconds. Dealt by a hash of their names, a shorter and so fiercer storm took 4 to 9 s.
- A large network never counted as settled, since some probe is always on its way. Probes no longer
  count as work.

## What 0.3.0 reached

One run each, at 20,000 questions a second except the last, at 2,000. `docs/scale.md` at `62e2e14` has the rest.

| Devices | Fog boxes | World | Good | p99 ms | A phone's mean links | A fog box's |
| ---: | ---: | --- | ---: | ---: | ---: | ---: |
| 1,000 | 20 | `storm` | 99.98% | 219 | 27 | 919 |
| 10,000 | 200 | `storm` | 99.95% | 227 | 20 | 629 |
| 100,000 | 4,000 | `storm` | 99.87% | 247 | 22 | 476 |
| 200,400 | 400 | stable, 0.1.0's router | 99.999% | 196 | 7 | 1,856 |

On three worlds of 1,000 devices, the simulator's good share was within 0.07 points of real
processes', its p99 within 6%, and its p50 from 6% low to 11% high.
