# Keepers answer for phones that are asleep

## The problem

A phone suspends the app nearly all day. In the `asleep` scenario, a router that must reach the expert
gives 13.5% of questions an answer near the best that the fleet knows.

`src/hivewise/deposits/` is a second router, in which a phone leaves its answers with each zone's keepers.
[receipts.md](receipts.md) has its rule for labels. [deposits-left.md](deposits-left.md) has what must be done before it replaces the first.

## The design

| Step | What happens | Where |
| --- | --- | --- |
| A change | The device notes the zone on its disk, and sends a *record*: all that it publishes there, under that zone's alias. A withdrawal is an empty record. | `depositing.py` |
| A receipt | Its entry hub gives the record to every keeper, and gathers their word that it is on disk. | `hub/intake.py` |
| Repair | Keepers pull each other's logs of changes, and fetch what they lack. | `hub/merging.py` |
| A question | The phone resumes a link to its entry, which sends straight to a keeper. | `phone/role.py`, `hub/serving.py` |
| The answer | Deposits and live offers stand in one ranking. A live expert's record has only confidences, and its homes. | `hub/consulting.py`, `live.py` |
| Revocation | A record's *seal* is a hash of its zone and of the key's mark, which revocation lists already carry. | `hub/tables.py` |

A zone has four keepers among up to 19 hubs, six up to 128, and eight beyond. A keeper never learns a phone's name, even a live one's.
Each record's number and lease are shifted by a secret of the phone and the zone, so a disk does not join aliases.

`messages.py` is frozen, and says how it may grow. `hub/messages.py` is not: hubs with different protocol numbers stay apart, and both halves label.

## Measured

Single simulated runs, from `python -m bench.deposits world WORLD`, with `--old` for the first router on the same world.
The `asleep` worlds have 1,000 devices and 20 boxes, for 300 s. The others have 300 devices and 300 questions a second, with 20 boxes unless the name says otherwise.
Each cell is the first router, and then this one.

| World | Fleet share, % | Labelled, % | Wait p50 / p99, ms | Hops |
| --- | --- | --- | --- | --- |
| `asleep` | 13.5, **100** | 65.8, 0.6 | 106 / 369, 59 / 131 | 2.8, 1.7 |
| `asleep`, mobile links | 13.5, **100** | 65.7, 0.001 | 106 / 369, 59 / 140 | 2.8, 1.7 |
| `rush-hour` | 100, 100 | 0, 0 | 104 / 219, 60 / 134 | 2.6, 1.8 |
| The same with `--deposit-s 0` | 100, 99.99 | 0, 0.01 | 104 / 219, 126 / 218 | 2.6, 2.7 |
| `storm` | 99.97, 99.99 | 3.3, 0.001 | 109 / 226, 61 / 133 | 2.7, 1.7 |
| `two-fog` | 99.39, 100 | 0.05, 0 | 183 / 337, 54 / 137 | 2.9, 1.0 |
| `no-fog` | 99.82, **99.64** | 0.1, 0.1 | 175 / 299, 212 / 298 | 2.5, 2.9 |
| `blackout` | 98.2, 98.9; in the worst 5 s 79.5, 85.7 | 31.8, 18.7 | 106 / 368, 67 / 368 | 2.4, 1.7 |

- In `asleep` no promise broke, no answer was superseded, and none of 6,327 receipts was late. In `asleep-routes` every route was whole.
- Labels in `asleep` are either 0.001% or about 0.7%, from run to run. In the run that was looked at, nearly all came from one seed box in the first two minutes. The lab calls `init` while one device is unsettled.
- The radio is on for 8.2% of the time, against 18.4%. **The aim of 6% is missed.** Phones run for about 5% of the time, and each waking has a tail of 10 s.
- With 1,000 boxes and 300 phones the wait is 77 / 143 ms, in **3.0 hops, against an aim of 2.2.** In that world 82% of answers are not deposits, and asking a box takes further hops. A world with a city's mix has not been run.
- Asking live costs more than it did: phones and hubs send over twice the packets.

Random schedules with up to 40 boxes, from `python -m bench.deposits schedules FIRST COUNT --most-boxes 40`:

| Seeds | Played | Failed | Late receipts | Others |
| --- | ---: | ---: | ---: | --- |
| 20000 to 20199 | 172 | 27 | 25 | An outdated pool in 2 |
| The same with `--deposit-s 0` | 172 | 25 | 25 | A poor stable period in 1 |
| 40000 to 40149 with `--sleep` | 125 | 23 | 17 | Outdated answers or pools in 7; one missing label |

None had a loop, a lost reply or a revived erase. [deposits-left.md](deposits-left.md) sorts the failures by cause.

## Choices

- **The entry gives the receipt, not a leading keeper.** The rule needs only some hub's view of the list. It saves a hop and a second kind of retry, but nobody sifts for the keepers.
- **Logs, not digests.** A busy zone's digests would differ whenever a deposit is on its way, and each difference would cost a whole index.
- **A woken phone resumes before it asks.** That costs a round trip, but shows whether its home is alive. A question in the first packet must wait for second tries.
- **A live phone checks in every 8.5 s,** so its radio never idles. That removes paging, `stale` and interim replies, and trials of NATs. It costs such a phone's battery, and where there is no box every phone is live.
- **No referrals.** A live phone has three homes, so one is nearly always unvisited.
- **Volunteers serve only a side with no listed hub,** and hold no figures. Nobody is recruited.

## What failed

- **Resending on a timer.** When 980 phones joined at once, their 15,000 records needed 90,000 stores. In 7 s hubs sent 750,000. One batch at a time to each keeper, and an entry that holds a record for 10 s, brought the first 5 s from 546,000 to 86,000.
- **Three homes where the hubs are phones** gave `no-fog` 75%, since four phones' links do not fit in 400 ms. Homes that cover the ring gave 99.7%.
- **Advising only steady homes** left a live phone with one, which was every question's entry. Schedule 20180 fell to 88%.
- **Pinging retired volunteers.** They answer, and were taken for a second side. That was most of the labels at the end of `blackout`, which had 47% in all (`bbaf1f76`).
- **The guess of 1,500 lines.** It has about 4,500, and uses about 2,500 of `routing`.
