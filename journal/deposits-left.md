# What is left, now that the router for deposits is the only one

## CI's schedules pass, and some others do not

| Commit | Of CI's 1,600, failed | What was mended next |
| --- | ---: | --- |
| `cc33b2c6` | 33 | A strained box put off each renewal by 55 to 99 s, though the shortest receipt runs short after 75 s. |
| `560c4e33` | 8 | [Flapping blocks](flapping-blocks.md), two late starts, and the date of a receipt after a clock's step |
| `a9f94b03` | 2 | A phone ignored a receipt from a spare (20354). Overloaded seeds kept new phones waiting (21469). |
| `86866ba5` | 0 | |

Those seeds guided the mends, so they overstate how sound the router is. Any change in what it sends reshuffles them, and may expose a few more.
These are of up to 15 boxes, played once on `86866ba5`. None of the failures was traced. `python -m bench.schedules SEED` plays one, given the same option.

| Seeds | Option | Failed | Which |
| --- | --- | ---: | --- |
| 70000 to 70399 | | 2 of 311 | 70187: a late start. 70315: 94% good after the faults, against 97%. |
| 20000 to 21599 | `--deposit-s 0` | 2 of 1,226 | 21422: late receipts. 20747: one unexplained ask. |
| 80000 to 80249 | `--sleep` | 2 of 194 | 80117: 18 superseded answers, and late receipts. 80151: a stable period 87.6% good. |

Of those found earlier, these still fail: `1004 --sleep`, `1035 --sleep --routes`, `41126 --sleep`, `60176 --deposit-s 0`.

## Not yet met

| What | State |
| --- | --- |
| 3,000 fresh schedules, and CI's with `--deposit-s 0` | Only those above were played. |
| `stadium` on 1,000 processes | 98.0 to 99.998% at `560c4e33`, against 99.6 to 99.8% in the two undisturbed runs of 0.6.0. The loss is in the first 3 s, as resting phones resume. |
| `weak-hubs` | One real run had two missing labels, with a likely cause mended since. On one simulated seed of five, phones keep asking a full volunteer. |
| `no-fog`, on 1,000 processes | 46.9% at `560c4e33`, against 99.87%. As hubs turn steady, each view makes a phone check in with all its other homes. `4fccfab7` cuts those check-ins from 3,586 to 1,071 among 150 phones. It is not merged, since it reshuffles the schedules. |
| Losing 30% of busy boxes | 97.0% in the worst 5 s. Entries that took the dead boxes' phones say `busy`. |
| The end of a surge | Back in 32 s, since questions to dismissed volunteers time out |
| A road that takes 1.5 times as long | [Three newer riders](news.md) dispute it in only 55% of cases. |
| A changed map with no edition | Deposits are dropped, and their loss has no label. |

## Known and not mended

- After a cut, a hub's stream waits out its back-off, and can miss a short contact, unless it lacks two thirds and owes records.
- A moment of contact with an absent keeper begins the wait for it again. Passing it over once the record is overdue was tried, and was not enough.
- A phone may leave a sound entry for its advised, lossy one before its receipts have come.
- Resends of a first deposit [do not back off](two-boxes-backlog.md) where boxes lack processor time.
- Two deposits of 4 MB toward a paused keeper end the hubs' link, since a batch is bounded by items and not by bytes.
- Nothing reads `Host.memory_age_s`.
- docs/learning.md has the first router's figures. The ablations below have yet to replace them.

## Ablations

`python -m bench.ablations`, simulated with 400 devices, one run each, before the last savings for strained hubs.

| Scenario | Variant | Good, % | Worst 5 s | p50 / p99, ms | Hops | Broken |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| `blackout` | no-delay | 97.51 | 85.6 | 57 / 367 | 1.61 |  |
| `blackout` | no-feedback | 97.12 | 85.0 | 57 / 367 | 1.60 |  |
| `blackout` | no-loss | 97.60 | 85.7 | 56 / 367 | 1.62 |  |
| `blackout` | no-silence | 97.01 | 85.0 | 57 / 367 | 1.60 |  |
| `blackout` | one-try | 96.22 | 85.5 | 52 / 367 | 1.58 |  |
| `blackout` | one-try+no-feedback | 91.57 | 45.8 | 53 / 367 | 1.49 |  |
| `blackout` | shipped | 97.51 | 85.6 | 56 / 367 | 1.61 |  |
| `rush-hour` | live | 99.95 | 99.9 | 93 / 181 | 2.29 |  |
| `rush-hour` | live+lease-0 | 98.56 | 98.2 | 104 / 193 | 2.96 |  |
| `rush-hour` | live+random-homes | 100.00 | 100.0 | 93 / 183 | 2.38 |  |
| `rush-hour` | random-homes | 100.00 | 100.0 | 53 / 126 | 1.72 |  |
| `rush-hour` | shipped | 100.00 | 100.0 | 52 / 125 | 1.64 |  |
| `rush-hour` | sick-hubs+no-delay | 98.79 | 94.8 | 53 / 353 | 1.66 |  |
| `rush-hour` | sick-hubs+no-feedback | 94.70 | 82.1 | 53 / 367 | 1.70 |  |
| `rush-hour` | sick-hubs+no-loss | 95.33 | 85.0 | 53 / 367 | 1.65 |  |
| `rush-hour` | sick-hubs+no-silence | 98.80 | 95.1 | 53 / 348 | 1.68 |  |
| `rush-hour` | sick-hubs+one-try | 95.39 | 85.4 | 53 / 367 | 1.63 |  |
| `rush-hour` | sick-hubs+one-try+no-feedback | 93.76 | 80.3 | 53 / 367 | 1.63 |  |
| `rush-hour` | sick-hubs+shipped | 98.85 | 94.9 | 53 / 344 | 1.66 |  |
| `storm` | shipped | 100.00 | 100.0 | 52 / 123 | 1.65 |  |
| `storm` | stale-summaries | 62.07 | 32.4 | 52 / 124 | 1.66 | one_reply, quality |
| `weak-hubs` | no-copies | 21.66 | 19.9 | 0 / 99 | 0.55 |  |
| `weak-hubs` | no-load | 94.16 | 67.7 | 74 / 140 | 1.11 |  |
| `weak-hubs` | shipped | 96.04 | 75.9 | 75 / 139 | 1.12 |  |
