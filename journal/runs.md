# Runs on 1,000 processes

Every run of `python -m bench.targets` and `python -m bench.hub` made for the pages on speed and faults,
worse ones included. All have city links and the compiled build unless marked, on 32-core AMD EPYC
virtual machines. The rate is 20,000 questions a second unless given. No promise was broken unless said.

## The final code, on a quiet machine

`rush-hour`, 60 s, seed 9701, in the order run. The first had a busy host.

| Commit | Good | Worst 5 s | p50 | p99 | Cores: boxes + phones + apps |
| --- | ---: | ---: | ---: | ---: | --- |
| `62e2e14` | 99.89% | 99.83% | 84 | 234 | 21.5: 4.4 + 14.9 + 2.3 |
| `3efe84b` | 4 misses | 99.996% | 59.9 | 164 | 12.9: 4.4 + 7.2 + 1.4 |
| `62e2e14` | 99.92% | 99.86% | 68 | 207 | 19.6: 3.8 + 13.6 + 2.2 |
| `3efe84b` | 2 misses | 99.999% | 60.1 | 165 | 13.5: 4.6 + 7.5 + 1.4 |
| `62e2e14` | 99.92% | 99.87% | 69 | 208 | 19.4: 3.8 + 13.5 + 2.2 |
| `3efe84b` | no miss | 100% | 60.6 | 165 | 14.5: 5.0 + 8.0 + 1.5 |

The whole saving is in phones and apps: fog boxes cost more than they did.

`9110ee5`, seed 9721. Cores leave out processes that were restarted.

| Case | s | Good | Worst 5 s | p50 | p99 | Cores | And |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `blackout-60` | 180 | 94.83% | 65.1% | 66 | 304 | 15.7 | 125,085 `busy`, 35,935 timeouts. 29% of misses ended at one phone. Direct asks 63%. Top 1% hold 15% of link ends. |
| `weak-hubs` | 45 | 34.82% | 24.8% | 169 | 319 | 27.3 | 281,552 `busy`, 263,200 timeouts; 21% at first, 30 to 43% later |
| `stadium` | 45 | 99.85% | 98.6% | 55 | 161 | 12.4 | |
| `storm` | 60 | 99.83% | 98.9% | 62 | 175 | 18.1 | 1,857 low unlabelled answers, none a missing label; 0.17% with no grace |
| `fog-loss` | 30 | 99.92% | 99.5% | 61 | 171 | 14.7 | |
| `fog-loss`, 16 cores | 30 | 99.27% | 96.0% | 65 | 203 | 13.8 | |
| `overload` | 40 | 52.1% | 27.0% | 71 | 311 | 3.6 | Seconds 0 and 1 are 68 and 66% good, at only 2,000 |
| 40,000, boxes of 15,000 | 30 | 96.33% | 82.1% | 90 | 299 | 21.8 | A busy host |

`bench.hub`, alternating: `62e2e14` 10,000 (93 µs each), `5d25182` 15,000 (52), `62e2e14` 10,000 (79),
`5d25182` 20,000 (39). The new benchmark warms up first; its cold step at 5,000 was 91 and 97% right.

Not run on the final code: `blackout`, `rush-hour` on 16 cores, rates above 40,000, the rivals' sweeps,
and a comparison with `8ed3a56`. `b36c77f`, which changes the directory's digest, came after all runs.

## The final code, on a shared machine

`3efe84b`, seed 9711, full length. The load average is that at the start.

| Case | Load average | Others' cores | Good | Worst 5 s | p50 | p99 | And |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `stadium` | 110 | 16 | 97.99% | 92.6% | 88 | 275 | |
| `no-fog`, 2,000 | 86 | 2 | 99.89% | 99.6% | 161 | 296 | A volunteer took 59 MiB; direct asks 43% |
| `fog-loss` | 54 | 5 | 99.52% | 95.2% | 68 | 215 | The dip came before the death |
| no leases | 55 | 7 | 98.45% | 95.4% | 143 | 331 | **4 late replies** |
| `two-fog`, 2,000 | 31 | 9 | 99.79% | 99.6% | 112 | 304 | |
| `fog-loss` | 108 | 14 | 79.62% | 51.0% | 127 | 314 | |

## During development, on a quiet machine

Seed 101, or 102 where starred. Five more runs of `e47aca0` were lost to a fault in the checker.

| Commit | Case | s | Good | Worst 5 s | p50 | p99 | Cores | And |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `fe45ef1` | `rush-hour` | 30 | 99.35% | 96.8% | 68 | 235 | 15.9 | A busy host |
| `f70959e` | `rush-hour` | 25 | 99.997% | 99.98% | 59 | 161 | 14.5 | |
| `f684cd9` | `rush-hour` | 20 | 99.997% | 99.99% | 62 | 171 | 15.9 | Leases by zone: repeats fell from 94 to 84% |
| `f70959e` | no leases | 15 | 99.90% | 99.8% | 100 | 215 | 18.3 | |
| `fe45ef1` | `fog-loss` | 24 | 99.79% | 99.4% | 61 | 180 | 15.0 | |
| `fe45ef1` | `stadium` | 40 | 99.77% | 98.3% | 56 | 164 | 13.3 | |
| `753bc5e` | `no-fog`, 2,000 * | 15 | 99.73% | 99.5% | 161 | 336 | 6.1 | |
| `753bc5e` | `blackout-60` * | 180 | 90.6% | 23% | 68 | 323 | 18.7 | **370 late replies** |
| `e34c5f5` | `blackout-60` * | 180 | 92.6% | 37% | 77 | 327 | 18.0 | |
| `e47aca0` | 60,000, boxes of 20,000 | 12 | 76.1% | 47% | 113 | 320 | 28.6 | Over 98% from second 8 |
| `f70959e` | 80,000, boxes of 25,000 | 20 | 91.7% | 67% | 92 | 299 | 27.2 | Over 98% from second 4, with leases across zones |
| `fe45ef1` | `weak-hubs` | 40 | 5.2% | 4.2% | 1 | 304 | 29.9 | 153 hubs; **a poor stable period** |
| `f70959e` | `weak-hubs` | 25 | 5.5% | 0.1% | 1 | 319 | 29.4 | 187 hubs; **the same** |
| `e34c5f5` | `weak-hubs` | 20 | 11.2% | 9.0% | 277 | 316 | 27.4 | 145 hubs; **the same, and 4 late replies** |
| `e34c5f5` | `weak-hubs`, source | 14 | 11.9% | 9.6% | 156 | 314 | 28.6 | 123 hubs |
| `f684cd9` | `weak-hubs` | 20 | 8.2% | 2.2% | 272 | 319 | 28.5 | 262 hubs; **a poor stable period** |
| `f684cd9` | `weak-hubs`, source, profiled | 22 | 5.3% | 0% | 2 | 309 | 30.0 | 160 hubs; **the same** |
| `5d25182` | `weak-hubs` | 20 | 17.9% | 14% | 267 | 333 | 25.9 | 63 hubs |

The profile showed volunteers delivering offers to ever-changing keepers, and serving almost no
queries. Taking on helpers gradually ended that.

### Three throttles

*Early* cuts the rate at a second long wait (before `9a7202d`). *Shipped* waits for slow replies too.
*Gentle* is that with shallower cuts and faster growth. One run each.

| Case | Commit | Early | Shipped | Gentle |
| --- | --- | ---: | ---: | ---: |
| The first 26 s of `blackout-60` | `a43b833` | 91.5% | 95.9% | |
| 60,000 for 10 s | `a43b833` | 84.8% | 80.7% | |
| `weak-hubs` for 24 s | `a43b833` | 31.7% | 30.0% | |
| 80,000 for 10 s | `25866de` | | 65.8% | 59.3% |
| `overload` | `25866de`; early: `753bc5e` * | 51.8% | 48.3% | 39.3% |

The shipped one stays, since faults at the usual rate matter more than surges. The early one is better
from cold: its first seconds of `overload` lost nothing.

## 0.5.0 on ten machines

Single runs at 20,000 questions a second. Play began 40 s after the start, when every phone had gone idle.

| World | Build | Good | Seen |
| --- | --- | ---: | --- |
| `weak-hubs`, seed 7301 | `55ccb5b`, `ecf14d0` | 84.6, 86.6% | No idle phone can vouch, so each hub appointed and dismissed all of its willing phones in turn. The fourth second was 27% good. |
| The same | A hub tries only six | 91.5% | 43% in the fourth second. Needless labels rose from 91 to 96%. |
| `rush-hour`, seed 7403 | `5f64660` | 99.77% | From second 6 on, phones refused 45 questions a second. Shares stopped growing at twice the demand, where chance kept them needed. The simulator reproduced that. |
| The same | They grow to four times | 99.97% | No refusals, though we do not know that a stall began shares in this run. |

`no-fog` and `two-fog` were first played on a 32-core virtual machine whose host kept its processors waiting for
219 and 1,763 s in all. They were 98.0 and 58.2% good. On ten machines the same seed gave 99.5 and 99.6%.

## 0.5.0, near its last commit

`bench.spread` at `9715159`, one run each, with no promise broken by Hivewise. The source then changed by 17 lines,
in how a phone throttles, picks its agent and is asked, so the high rates and `weak-hubs` may have moved. The
[rivals' runs](rivals.md#on-ten-machines) are of the same day.

| World | Seed | s | Good | Worst 5 s | p50 | p99 | Cores | And |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| `rush-hour` | 7403 | 40 | 99.997% | 99.987% | 68 | 179 | 19.0 | 24 misses, none disputed |
| `rush-hour` | 9401 | 40 | 99.999% | 99.995% | 66 | 175 | 19.4 | |
| `rush-hour` | 9402 | 40 | 99.999% | 99.991% | 67 | 177 | 19.0 | |
| `no-fog`, 2,000 | 9403 | 30 | 99.93% | 99.85% | 162 | 296 | 7.4 | |
| `two-fog`, 2,000 | 9403 | 30 | 99.73% | 99.62% | 126 | 316 | 6.4 | |
| `weak-hubs` | 9405 | 30 | 86.66% | 42.1% | 89 | 286 | 32.1 | Cut short, so not comparable with the runs above. Play began 28 s after the start. |

Taking turns on one 32-core machine, `rush-hour` on seed 7403, in the order run:

| Commit | s | Good | p99 | Cores |
| --- | ---: | --- | --- | --- |
| `8ed3a56` | 20 | 1.23, 1.46, 14.16% | 376, 376, 375 | 28.6, 27.8, 28.8 |
| `0d72b6c` | 20 | 99.991, 99.993, 99.999% | 175, 166, 166 | 14.7, 14.7, 14.6 |
| `1b72971` | 30 | 99.9979, 99.9991, 99.9986% | 174, 165, 165 | 14.7, 13.5, 13.4 |
| `79356a8` | 30 | 99.9991, 99.9990, 99.9984% | 165, 165, 165 | 14.6, 13.9, 15.0 |

`8ed3a56` broke the promise of quality in two runs, and was late once. Each version was judged by its own checker.
