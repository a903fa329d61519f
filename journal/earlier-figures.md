# The figures that the manual of 0.8.0 gave

The manual now has only figures of 0.9.0. These stood in it before, and are of 0.7.0 unless they name another release.

The real ones are from otherwise idle 32-core AMD EPYC virtual machines, which differ in speed by up to a factor of 2.
A city is 1,000 real processes, 20 of them fog boxes, with city links. Each figure is one run, some from shortly before 0.7.0's last fixes.
[Another entry](fair-rivals.md) has every run, commit and seed.

## Rivals

**NATS carries twice as many questions as Hivewise, and Kademlia three times. Both wait less. When boxes die under load, Kademlia misses a third as many, or fewer.**

They run in the same nodes, worlds and links. Like Hivewise, they hold sleeping phones' answers and batch messages.
They need `pip install -e '.[rivals]'` and `nats-server`.

| Design | Who holds the answers |
| --- | --- |
| `nats` | A central directory behind a NATS server. Here it never fails, and encrypts nothing. |
| `kademlia` | Every box holds them all, as the `kademlia` package's default of 20 replicas has it. A phone tries three boxes in turn. |
| `kademlia-k6` | Six boxes hold each. |

```sh
python -m bench.compare --designs hivewise nats kademlia kademlia-k6 --fog-capacity 25000 \
    --scenarios ramp --rates 60000 --seconds 15      # or boxes-lost or asleep-lost, for 20 s
```

The rate climbs for 10 s, and these are the good shares after that. Boxes die at second 10.
With sleeping phones the rate is steady, the whole run counts, and an answer must be near the best that any sleeper has.

| Questions a second | Hivewise | `nats` | `kademlia` | `kademlia-k6` |
| --- | ---: | ---: | ---: | ---: |
| 30,000 | 99.6% | | | |
| 35,000 | 98.2% | | | |
| 60,000 | 56% | 99.999% | 100% | 0% |
| 90,000 | | | 99.8% | |
| 120,000 | | 0.4% | 95.2% | |
| 10,000, and 12 of the 20 boxes die | 96.9, 96.7% | | 99.3% | 99.3, 98.9% |
| Its worst 5 s | 92.1, 92.3% | | 98.2% | 98.1, 97.2% |
| The worse run's p50 / p99, ms | 62 / 307 | | 49 / 218 | 55 / 302 |
| 1,000, with 95% of phones asleep, and 12 boxes die | 99.7% | 100% | 99.5% | 99.6% |
| Its worst 5 s | 98.7% | 100% | 98.2% | 98.5% |
| Its p50 / p99, ms | 58 / 251 | 49 / 139 | 49 / 248 | 55 / 240 |

Empty cells were not run. Each design fails when the machine is full, so these rates measure the cost of a whole city, phones included.

The rivals do less. They give one device's answer, with no consensus or check against other experts. They label nothing,
show riders' names, keep nothing on disk, and give no receipt for an erase.

## Beside earlier releases

```sh
python -m bench.targets stadium --seconds 20 --seed 8301     # in each release's checkout
```

| World | Questions a second | 0.6.0 | 0.7.0 |
| --- | ---: | ---: | ---: |
| `rush-hour`, 20 s | 20,000 | 98.4% | 93.7% |
| `stadium`, 20 s | 20,000 | 99.6% | 99.2% |
| `weak-hubs`, 20 s | 20,000 | 34% | 69% |
| `storm`, 60 s | 4,000 | 99.9% | 99.6%, with late receipts |
| `two-fog`, 15 s | 2,000 | 99.8% | 100% |
| `no-fog`, 15 s | 2,000 | 99.8% | **46%**, with late receipts. For 0.8.0, see the [known issues](../README.md#known-issues). |

The first two lose nearly all of that in 4 s, as resting phones begin at once. The first version, `8ed3a56`, is 1.4% good in `rush-hour`.

## One hub on one core

`python -m bench.hub --flat-out --seconds 3 --crowds 14` asks unevenly about 50,000 contexts.

| Server | Right answers a second |
| --- | ---: |
| The same packets in C | 114,000 |
| Valkey, unencrypted | 58,000 |
| NATS, unencrypted | 24,000 |
| Hivewise | 20,000 |

At steady rates it held 15,000 and 20,000 in two runs, or 70,000 legs of routes. 0.6.0 held 10,000, and 0.5.0 at least 15,000.

## Calls and commands

`python -m bench.interfaces --beside V050 V060` gives these median waits.

| | 0.5.0 | 0.6.0 | 0.7.0 |
| --- | ---: | ---: | ---: |
| One question by `Client` | 2.5 ms | 2.6 ms | 2.6 ms |
| A route of 20 legs | 4.3 ms | 6.2 ms | 4.9 ms |
| One of 500, and its legs answered | 327 ms, 0% | 93 ms, 16% | 71 ms, 100% |
| `hivewise ask` | 745 ms | 749 ms | 366 ms |
| `observe` of one row | 3.7 ms | 6.4 ms | 6.5 ms |
| `observe` of 100,000 | 4.2 s | 7.4 s | 7.2 s |

## 0.7.0 on 80 machines

In `metropolis` 95% of phones sleep. A tenth of the boxes are out, and others flap or stall. From 90 to 810 s some return wiped, and their old keys are revoked.

```sh
hivewise lab generate metropolis world --parts 80 --devices 104000 --fog 4000 --segments 200000 --rate 20000 --seed 7044
hivewise lab plan world --out plan --hosts "$HOSTS" --processes 9 --hub-processes 7 --phones-over 110
```

| 4,000 boxes, 100,000 phones | Fleet share | Worst 5 s | Labelled | p50, p99 ms | Cores |
| --- | ---: | ---: | ---: | ---: | ---: |
| **All 900 s** | **64.0%** | 0.7% | 85% | 158, 387 | 216 |
| First 90 s | 99.9% | 98.9% | 1.1% | 82, 220 | 130 |
| District out, 360–540 s | 72.5% | 13% | 97% | 131, 378 | 205 |
| Ninefold surge, 630–690 s | 44.5% | 4.8% | 100% | 313, 393 | 390 |
| Last 90 s: five machines lose power | 99.7% | 99.0% | 69% | 96, 219 | 118 |
| Aim | 99.5% | 97% | 2% | 65, 200 | 160 |

- **Revocations stalled 0.7.0.** Before the surge, the share was 62% within 6 s of one, and 97% between them. Boxes now pull them, which has been played with up to 2,048 in the simulator, but not on these machines.
- In the surge, good answers came at 3.9 times the usual load.
- 62,211 of 27 million replies were late, all during the lab's stalls.
- A sixth machine vanished with its records, so its offers and questions, and one slice, are left out. 153,013 false tags, 1,616 false nearby answers and 9,962 hidden hops or asks are probably that gap's, so those promises are unproved.

**10,000 boxes** on the whole map formed in 67 and 98 s, and idled on 180 cores. Both runs then collapsed, and did not recover under load.
One did so halfway through admitting 500,000 phones, at 1,200 a second. The other, with 100,000 phones and 11,200 legs a second, had a share of 98.8% for 90 s,
until revocations began. Its only broken promise was 9,820 late replies.

**At the city's density** (`--parts 1 --devices 20040 --rate 400 --seconds 300 --seed 7045`), 40 boxes played on 2.5 cores of a shared machine.
The share was 98.9%, and 87% at worst, with waits of 73 and 316 ms. 37% were labelled. No promise broke.

These are single compiled runs of packed devices, on real UDP with city links. The large ones used 80 virtual machines of 8 cores, whose speeds differed
1.7 times, with 5% steal. Cores leave out their network's own. They ran `b1b31510`, two router fixes before the release.

## Losing boxes

```sh
python -m bench.losses --devices 500 --boxes 30 --rate 700 --seconds 18
```

In this [simulated](../docs/lab.md#the-simulator) city, boxes drawn at random die at once. Each figure is the median of five seeds, then the worst.

| Boxes lost | Good in the worst 5 s | Wait at p99 in the next 5 s | Labelled afterwards |
| --- | --- | --- | --- |
| 10% | 99.97, 99.91% | 241, 256 ms | 0.3, 0.5% |
| 30% | 99.91, 99.69% | 283, 321 ms | 0.9, 1.0% |
| 60% | 98.2, 94.2% | 368, 369 ms | 3.9, 8.9% |

The calm p99 is 143 ms. [Real processes under more load](#rivals) do worse.

## Surges

```sh
python -m bench.surges flood ninefold
```

Simulated boxes, about 40% busy, meet a surge of 20 s. The figures are good answers, as a share of the most that the city can give:
the median of five seeds, then the worst. No reply was late. [Overload](../docs/overload.md) has the rules.

| Surge | Throughout | In its worst second | Back in |
| --- | --- | --- | --- |
| The same phones ask ten times that most | 95, 72% | 78, 62% | 0, 1 s |
| Nine times as many phones wake | 73, 68% | 43, 37% | 0, 0 s |

## Audits

[The audit of 0.7.0](release-audit.md) had 562,696 questions under faults, with 20 and 132 boxes. It found no lost trip, revived erase, loop, missing reply or missing label.
Of [5,000 fresh schedules](last-checks-of-0-8-0.md) on 0.8.0, 33 failed their checks.

## Enrolment

From the scripts in `bench/enrolment`, on loopback on an AMD EPYC:

| Script | Result |
| --- | --- |
| `rate` | One process enrols 420 to 498 phones a second, in two runs of 3,000, sharing two cores of a busy machine with its callers. Its own TLS is slower, so leave TLS to a proxy. |
| `unattended` | Three 20-minute runs, with 2-minute certificates and 60 s outages, refused 0, 0 and [299](enrolment-service.md#measured) of 600,000 questions. No certificate lapsed. |
| `spread` | 99% of 1,000 boxes have a revocation within 3.0 s, and a holiday within 8.3 s, in three rounds. |

## Smaller figures

- Among 36 boxes on one busy 32-core machine, `hivewise fleet` named a killed or frozen box after 3.9 to 4.4 s, in ten trials (`python -m bench.fleet`).
- From an embedded node's launch to a first answer takes 0.55 to 0.63 s with 250,000 roads, over five runs of `bench.fleet`. That is on a busy AMD EPYC server's loopback, not on a phone.
- In `rush-hour`, three newcomers get a reply `disputed` for 0.11% of unchanged roads, 68% of those that take 1.5 times as long, and 97% of those that take twice as long (`bench.model.news`).
