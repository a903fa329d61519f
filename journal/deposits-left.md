# What is left, now that the router for deposits is the only one

## `.ci/run` fails

On `cc33b2c6`, 33 of its 1,600 schedules fail. `python -m bench.schedules SEED` plays one. None is traced.

| Breach | Seeds |
| --- | --- |
| Late receipts, in the larger cities | 20009 20039 20049 20459 20499 20518 20579 20679 20698 20708 20769 20809 20819 20948 20979 20998 21048 21049 21068 21089 21109 21169 21239 21329 21429 21549 21579 |
| Late receipts, in others | 20385 20862 21007 21422 |
| A late start | 21469 |
| An unpublished confidence | 21131 |

In the first row each example is a box's own record, nearly always 53 to 84 s in, which is about when it is first renewed.
On `12588fc8`, 3 of the 1,374 schedules with up to 40 boxes failed, and earlier samples of larger ones were nearly clean.
The guess is that [the savings for strained hubs](triggers.md), which came later, hold renewals up. They made `bench.triggers` pass, so run both after any change.

- `test_a_slow_keeper_is_waited_for_as_long_as_it_has_lately_taken[1-live]` counts 9 stores and 10 replies.
- `test_a_hub_that_wakes_from_a_pause_strands_nobody_and_forwards_nothing_stale` sometimes loses a phone in the short pause.
- `60e58c41` dropped that same check from `test_short_pauses.py`, and should be undone. One phone that was traced there had been advised to move before the pause.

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
