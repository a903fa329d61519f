# Where the time goes

A typical question waits about 1.5 times the links' own delay, and the slowest 1% about three times. Boxes use about 30 times the processor time of the same packets in C.

**This is 1,000 real processes, 20 of them boxes, on one 32-core AMD EPYC virtual machine. It is not the city of 10,000 boxes, which needs the redesign of membership first.**

Old is `8131ea9a`, which behaves as 0.8.0. New is `2b13f8c4`, on the way to 0.9.0. Both were compiled and ran in turn, with each version's default `capacity`.
Each cell has the runs of seeds 9101, 9102 and 9103. The host withheld 151 core-seconds during the first old run and its `boxes-lost`, and 8 to 32 during the others.

```sh
python -m bench.breakdown --seconds 20 --seed 9101     # 20,000 questions a second, from an abrupt start
```

| | Limit | Old | New |
| --- | ---: | ---: | ---: |
| **A question** | | | |
| Typical wait, ms | 46 | 96, 63, 65 | 74, 66, 71 |
| p90, ms | | 179, 95, 99 | 179, 112, 135 |
| Slowest 1%, from ms | 85 | 280, 232, 274 | 293, 204, 273 |
| Boxes' processor time, µs | 14 | 378, 405, 399 | 444, 406, 439 |
| Phones' processor time, µs | 55 | 623, 621, 621 | 630, 626, 633 |
| Good, % | 100 | 91.93, 98.56, 97.50 | 93.40, 99.54, 98.61 |
| In the worst 5 s, % | 100 | 72.1, 94.2, 90.0 | 75.1, 98.1, 94.5 |
| Labelled, % | 0 | 7.82, 0.01, 17.30 | **91.28**, 0.32, 0.21 |
| **Seconds until half / 90% / the last are** | | | |
| Up | | 21.9/26.6/27.3, 14.5/15.2/17.2, 11.4/14.8/16.0 | 13.1/18.5/18.9, 14.7/17.7/18.2, 13.3/18.4/18.7 |
| Ready | | 22.8/27.9/29.1, 15.4/17.2/17.8, 13.3/16.0/16.6 | 15.9/19.1/19.5, 15.2/18.6/19.0, 14.7/19.4/19.9 |
| Settled | | 28.6/29.8/31.3, 17.5/19.4/20.4, 15.4/17.6/19.5 | 18.3/21.2/24.1, 18.0/22.0/23.8, 18.9/22.6/24.6 |
| **The mean box's time, %** | | | |
| Computing | | 32.1, 33.9, 33.5 | 38.3, 34.4, 37.7 |
| In the kernel (sending and receiving) | | 5.7, 6.6, 6.4 | 6.1, 6.2, 6.2 |
| Waiting for a core | | 13.0, 4.0, 4.5 | 8.0, 5.6, 7.9 |
| Waiting for a packet or timer | | 49, 56, 56 | 48, 54, 48 |
| Any thread on the disk | | 14.0, 0.0, 0.0 | 17.0, 11.9, 18.6 |
| The busiest box, computing and in the kernel | | 48, 52, 54 | 50, 50, 49 |
| **The mean phone's time, %** | | | |
| Computing | | 1.0, 1.1, 1.1 | 1.1, 1.1, 1.1 |
| In the kernel | | 0.2, 0.2, 0.2 | 0.2, 0.2, 0.2 |
| Waiting for a core | | 10.4, 3.1, 3.5 | 8.2, 3.1, 5.7 |
| Waiting for a packet or timer | | 88, 96, 95 | 91, 96, 93 |
| Any thread on the disk | | 22.3, 0.0, 0.0 | 3.4, 7.9, 15.6 |
| **Of the slowest 1% of replies, %** | | | |
| Due in the first 3 s | | 44, 99, 100 | 10, 91, 89 |
| Refused later | | 35, 0, 0 | 73, 0, 6 |
| Answered later | | 21, 0, 0 | 16, 8, 4 |

The shares are of the whole 20 s of questions. Waiting for a packet or timer is what the main thread's measured shares leave over.
The disk's share overlaps the others. It counts any uninterruptible sleep, so it may include waits for memory.

## The limits

- **The wait:** the links' own delay from a phone to a box and back, with no loss (`bench/rivals/floor.py`).
- **Boxes:** `bench.hub`'s server in C gave [114,000 answers a second](earlier-figures.md#one-hub-on-one-core) on a core of this kind, which is 9 µs each. About 60% of questions visit a second box. That server was not run again here.
- **Phones:** an estimate from a profile of 0.8.0 on a Xeon: the kernel's share of two cold wake-ups, and the cipher.
- No limit was counted for starting.

## Why the last were last

In four runs of six, about 90% or more of the slowest replies were due in the first 3 s, when links and ready replies are cold. In the first run of each version, refusals went on after that.
The busiest box used about half a core on average, while the processes together used 22 to 24 of the 32.

A phone was always the last to start. Phones are 98% of the devices, and all start at once on shared cores. The tail after 90% is at most 3 s.

## What to speed up first

1. **The first seconds of a surge.** They are most of the tail. Ready replies and links could be made ahead.
2. **A phone's path for one question.** Phones use 13 cores, and boxes 8 to 9.
3. **A box's ready reply and relay,** which are furthest from their limit.

Three costs of the new version are not traced: the run with 91% labelled (probably [bug 2100](bugs/2100-brief-overload-labels.md)), the threads on the disk, and 18% more processor time for a whole run, with starting and checking (medians of 2,720 s and 2,308 s).

## When 12 of the 20 boxes die

```sh
python -m bench.compare --designs hivewise --seconds 20 --scenarios boxes-lost --rates 10000 --seed 9101
python -m bench.compare --designs hivewise --seconds 20 --scenarios asleep-lost --rates 1000 --seed 9201
```

`asleep-lost` had seeds 9201 to 9203 and a second machine, and its new version is `9f312a4e`. The labelled shares are from the checker's report.

| | `boxes-lost`, old | New | `asleep-lost`, old | New |
| --- | ---: | ---: | ---: | ---: |
| Good, % | 95.11, 96.81, 96.32 | 95.98, 96.65, 97.83 | 99.92, 99.82, 99.70 | 99.91, 99.86, 99.88 |
| In the worst 5 s, % | 89.2, 93.3, 91.6 | 91.3, 92.7, 94.4 | 99.6, 99.3, 98.9 | 99.6, 99.5, 99.5 |
| p50, ms | 64, 62, 63 | 64, 63, 62 | 58, 58, 59 | 57, 58, 58 |
| p99, ms | 300, 309, 291 | 317, 308, 307 | 187, 240, 257 | 214, 244, 221 |
| Labelled, % | 14.0, 2.6, 5.7 | 5.8, 6.8, 1.2 | 0.39, 0.58, 0.54 | 0.79, 0.74, 0.49 |
| Cores | 10.5, 9.7, 10.6 | 11.4, 11.2, 12.3 | 1.7, 1.6, 1.8 | 2.0, 2.2, 1.9 |

The good shares' ranges overlap, so no gain is shown. The new version uses more cores. Most of its misses are timeouts. None of the 18 runs so far broke a promise.

`no-fog` did not finish in the 48 to 66 s that it was first given, and is [below](#with-no-fog-box). `blackout-60` was run [later](#the-whole-blackout).

## With no fog box

`python -m bench.targets no-fog --seconds 15`, on 1,000 real processes, with the two versions in turn. The new one is `789c8ad9`. The old one's first run waited much for the host's processors.

| Seeds 9301, 9302, 9303 | 0.8.0 | New |
| --- | --- | --- |
| Good, % | 42.6, 89.9, 92.5 | 98.4, 98.5, 98.9 |
| Missing labels | 12, 0, 0 | 0, 0, 0 |
| Late receipts | 630, 190, 30 | 28, 27, 0 |
| Good answers that were labelled, % | 75, 25, 19 | 100, 100, 88 |

So the missing labels have gone, but nearly every answer of those 15 s is labelled, and two runs still break promise 5 by late receipts.

## The whole blackout

Old is `e893808a`, which behaves as 0.8.0, and new is `b8ea7334`. Both were compiled and ran in turn, with 60 boxes among the 1,000 processes, at 20,000 questions a second for 180 s.

```sh
timeout 500 python -m bench.targets blackout-60 --seed 9401     # then 9402 and 9403
```

**The new version was worse in its one finished run, and broke a promise.** Its runs of seeds 9401 and 9402 were cut off by that timeout, and printed nothing.
The timeout was too short: with starting and checking, the old runs took 450 to 474 s, and the finished new one nearly 500.

| | Target | Old, 9401, 9402, 9403 | New, 9403 |
| --- | ---: | ---: | ---: |
| Good, % | 98 | 93.43, 90.42, 91.96 | **89.36** |
| In the worst 5 s, % | 85 | 58.8, 42.4, 56.5 | 55.3 |
| Labelled, % | No more than old | 63.6, 70.7, 69.7 | 70.9 |
| Broken promises | None | None | **11 `late_ready`** |
| p50, ms | | 85, 93, 91 | 93 |
| p99, ms | | 327, 322, 331 | 369 |
| Good in the first 5 s, % | | 94, 98, 93 | 55 |
| Good in each 5 s from 145 s on, % | | 100 | 84 to 94 |
| Misses by `busy`, thousands | | 116, 180, 150 | 212 |
| Misses by timeout, thousands | | 71, 89, 74 | 84 |
| Second tries, thousands | | 49, 55, 55 | 155 |
| Cores of boxes | | 5.4, 4.8, 4.8 | 6.5 |
| Cores of phones | | 13.2, 12.9, 13.0 | 11.9 |

A restarted device must be ready within 5 s. The two late starts that were printed are of boxes that came back at 56 and 61 s. No cause is traced, for them or for the misses that go on to the end.
Both versions labelled every answer from 60 or 65 s to the end (from 95 s in the first old run). The host withheld 21 to 165 core-seconds in a run, and least in the finished new one.

## `boxes-lost` again

The command is as [above](#when-12-of-the-20-boxes-die), with seeds 9501 to 9503. Old is `e893808a`, and new is `36eab3b7`. The host withheld about 60 core-seconds in each version's first run, and under 5 in the others.

| | Old | New |
| --- | ---: | ---: |
| Good, % | 94.14, 95.34, 97.27 | 93.70, 96.37, 98.36 |
| In the worst 5 s, % | 87.1, 90.6, 93.5 | 87.3, 93.3, 95.8 |
| Good in the second of the loss, % | 53, 69, 74 | 60, 74, 84 |
| p50, ms | 64, 65, 64 | 65, 68, 61 |
| p99, ms | 305, 309, 310 | 318, 331, 307 |
| Labelled, % | 6.1, 5.6, 9.9 | **27.4, 26.5**, 0.9 |
| Cores | 11.2, 10.5, 9.9 | 12.6, 12.9, 12.0 |

The target of 97% in the worst 5 s is missed, and the ranges overlap. No run broke a promise. In two new runs the labels began 2 to 3 s after the loss, and were 63 and 67% in the last second. The cause is not traced.

`rush-hour` and `no-fog` were not run on these commits.
