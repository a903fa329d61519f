# What is left, now that the router for deposits is the only one

## `.ci/run` fails

On `cc33b2c6`, 33 of its 1,600 schedules failed. `python -m bench.schedules SEED` plays one.

Most had one cause. A strained box put off each renewal by 55 to 99 s, whatever that record's lease, though the shortest receipt
runs short after 75 s. It also put off records that still lacked a receipt. Since `6ada5156` a renewal waits only as much longer as its
own lease is. With that change alone, 7 schedules fail, and `bench.triggers` still passes. Any change of the router may swap these seeds for others.

| Seed | Breach | Cause | A mend to try |
| --- | --- | --- | --- |
| 20009, 20049 | Late receipts | Blocks flap among over 100 boxes. Heartbeats get round them, but `Store` keeps taking blocked links, which are doubted only after seconds, and backs off. | Repeat it through the neighbour that last brought word of the keeper, and let the reply retrace that way. |
| 21422 | Late receipts | A moment of contact with an absent keeper begins the wait for it again. | Pass over a keeper as soon as it is absent. Doing so only once the record is overdue was tried: `--skip 0 1 2 3 7 8 9 10` still fails. |
| 20862 | Late receipts | A phone leaves a sound entry for its advised, lossy one, and ignores the receipts that the first then sends. | Keep an entry until its receipts have come. |
| 20518 | Late receipts | The receipt was in time. The phone's clock stepped 2 s, so `receipts.csv` dates the deposit before the change that it covers. | Record the time at which that record was sent, not its age. |
| 21131 | An unpublished confidence | A wiped box relays a `Fetched` with its own old record, which the recorder takes for its own claim. | Tell a relayed letter from the box's own. |
| 21469 | A late start | Not traced. Wiped phones join while over half of the boxes are wiped and starved. | |

- `test_a_slow_keeper_is_waited_for_as_long_as_it_has_lately_taken[1-live]` counts 9 stores and 10 replies.

## Not yet met

| What | State |
| --- | --- |
| Schedules with `--deposit-s 0` and `--sleep` | Only some hundreds were played, and CI has none. 60176 (live) and 41126 (sleep) fail. |
| `stadium` on 1,000 processes | 97.1 to 99.97% at `cc7a1dc7`, against 99.5 to 99.95%. The loss is in the first 3 s, as resting phones resume. The mend was only simulated. |
| `weak-hubs` | One real run had two missing labels, with a likely cause mended since. On one simulated seed of five, phones keep asking a full volunteer. |
| `no-fog`, with 1,000 phones | 99.67% against 99.77% |
| Losing 30% of busy boxes | 97.0% in the worst 5 s. Entries that took the dead boxes' phones say `busy`. |
| The end of a surge | Back in 32 s, since questions to dismissed volunteers time out |
| A road that takes 1.5 times as long | [Three newer riders](news.md) dispute it in only 55% of cases. |
| A changed map with no edition | Deposits are dropped, and their loss has no label. |

## Known and not mended

- After a cut, a hub's stream waits out its back-off, and can miss a short contact.
- Two deposits of 4 MB toward a paused keeper end the hubs' link, since a batch is bounded by items and not by bytes.
- A longer or rounded export of a ride counts as another ride. Three copies are enough to publish it.
- `Route` is neither sent nor taken, the list has 8,192 seats, and nothing reads `Host.memory_age_s`.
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
