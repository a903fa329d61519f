# Rivals that also answer for sleeping phones

**The problem.** [The first rivals](rivals.md) asked an expert's phone for every answer. Beside deposits they would have lost for that alone.
Their code was last in `560c4e33`.

## What they were given

- **Long-lived answers.** A device leaves all its answers with the servers, which choose the best as each arrives. A question is one look-up.
- **Batching.** A turn's questions are one NATS message for each shard, in one write. The DHT uses Hivewise's links, which pack a turn's messages.
- **Second tries.** A phone of the DHT keeps links to three boxes through its sleep, and asks the next after 75 ms. Unlike Hivewise's, its
  second try needs no ping, since it does not promise to visit no node twice.

No phone is asked now, so the variants that ignored phones' capacities are gone.

The lab flatters both: they write nothing to disk, pool nothing and label nothing. NATS has no TLS, connects with no delay, and its centre never fails.
`kademlia-k6` is held back by its package, which is plain Python. It repeats a look-up's result for 1 s, and no longer time was tried.

## Figures

`bench.compare`, 1,000 processes on an idle 32-core machine, seed 8201, boxes of 25,000, at `8a32b402`. One run each. About 25 cores is a full machine
over a ramp.

| World | q/s | Design | Good | p50 / p99 ms | Cores | Most misses |
| --- | ---: | --- | ---: | ---: | ---: | --- |
| `ramp` | 35,000 | `hivewise` | 98.23% | 85 / 257 | 21.5 | `busy`, timeouts |
| | 60,000 | `hivewise` | 55.55% | 112 / 278 | 24.2 | `busy` |
| | | `nats` | 99.999% | 70 / 186 | 21.3 | |
| | | `kademlia` | 100.00% | 53 / 135 | 20.8 | |
| | | `kademlia-k6` | 0.02% | 155 / 315 | 24.8 | Timeouts, `busy` |
| | 120,000 | `nats` | 0.44% | 302 / 352 | 24.9 | Timeouts |
| | | `kademlia` | 95.20% | 81 / 254 | 24.6 | `busy` |
| `boxes-lost` | 10,000 | `hivewise` | 96.86% | 63 / 295 | 9.8 | 2,257 timeouts, 797 `unavailable` |
| | | `kademlia` | 99.33% | 49 / 218 | 6.4 | 731 timeouts |
| | | `kademlia-k6` | 99.29% | 56 / 237 | 8.2 | 772 timeouts |
| `asleep-lost` | 1,000 | `hivewise` | 99.67% | 58 / 251 | 1.5 | Timeouts |
| | | `nats` | 100% | 49 / 139 | 1.2 | |
| | | `kademlia` | 99.48% | 49 / 248 | 0.8 | Timeouts |
| | | `kademlia-k6` | 99.56% | 55 / 240 | 1.3 | Timeouts |

**The aims were twice the best rival's rate and a quarter of Kademlia's misses. Both are missed by far.** We had expected deposits to put Hivewise ahead.
They help any design. Past its limit Hivewise still serves over half, where two rivals serve nothing.

## Beside 0.6.0

`bench.targets`, taking turns on one machine, with this release at `560c4e33`. The host took 1 to 2 cores during 0.6.0's runs on seeds 8101 and 8102.

| World | Seed | 0.6.0 | `560c4e33` | And |
| --- | --- | ---: | ---: | --- |
| `rush-hour`, 15 s | 8101 | 99.34% | 96.25% | 17.8 and 21.9 cores. Nearly all the loss is in the first 3 s, as 1,000 resting phones begin at once. |
| `stadium`, 24 s | 8101 to 8103 | 71.31, 99.76, 99.58% | 98.04, 98.40, 99.998% | The same first 3 s |
| `weak-hubs`, 24 s | 8101 to 8103 | 46.7, 36.6, 57.5% | 59.4, 76.0, 76.9% | The machine is full. |
| `storm`, 30 s | 8102 | 31.1% | 54.1% | A mistake: five minutes of trips in 30 s fill the machine. Receipts were late. |
| `no-fog`, 15 s | 8101 | 99.87% | 46.9% | Phones used 27 cores against 6, and 5,870 receipts were late. |
| `two-fog`, 15 s | 8103 | 99.92% | 90.3% | 757 missing labels, and 5,347 late receipts |

**`two-fog`.** 12,800 first deposits had to cross the one link between the boxes, whose window was 3 chunks. Receipts came at 300 a second, and at 55
once phones began to send everything again each 9 s. So play began with 643 devices unsettled. With the window forced to 15, no promise broke.
`27ede0f3` is the mend.

## On the final code

`746fa6b5`, seed 8301, taking turns with 0.6.0. The host took up to one core during the first three worlds and the rivals' runs.

| World | 0.6.0 | `746fa6b5` | Cores of each | And |
| --- | ---: | ---: | ---: | --- |
| `rush-hour`, 20 s | 98.45% | 93.66% | 19.7, 22.8 | Its first four seconds are 40, 61, 79 and 94% good. |
| `stadium`, 20 s | 99.57% | 99.17% | 18.4, 20.7 | Its first two are 90 and 96%. |
| `weak-hubs`, 20 s | 34.4% | 68.6% | 26.7, 27.4 | |
| `storm`, 60 s at 4,000 | 99.86% | 99.56% | 12.7, 17.9 | **6,757 late receipts, not traced.** Trips come five times as fast as in the full scenario. |
| `two-fog`, 15 s | 99.78% | 100% | 4.8, 3.2 | No promise broke. |
| `no-fog`, 15 s | 99.84% | 45.8% | 6.0, 27.8 | **8,179 late receipts** |
| `ramp` to 30,000, its worst 5 s | 99.92% | 99.61% | 17.6, 19.8 | |

So with every phone awake and 20 boxes, this release takes more processor time than 0.6.0, though one hub alone is faster. A whole city was not profiled.

`kademlia` was 99.79% good at 90,000. In `boxes-lost` at 10,000, Hivewise was 96.71% good and `kademlia-k6` 98.93%.

## One hub

`bench.hub --seconds 3 --lease-ms 1000` at `746fa6b5`. The machine was slower during the second run.

| Run | Server | Held with 99% right | Flat out |
| --- | --- | --- | --- |
| 7 processes of phones | This release | 20,000, at 35 µs each | |
| | 0.6.0 | 10,000, at 87 µs | |
| | 0.5.0 | 15,000, at 57 µs. Its higher rows were not kept, so it may hold more. | |
| 14 processes | This release | 15,000, at 60 µs; 70,000 legs, at 11 µs | 20,357 |
| | C; Valkey; NATS | | 113,888; 57,783; 24,296 |

That is 18% of the roofline, where the aim is 62%. Flat out on a busy machine, `perf` gave the kernel 39%, CPython 35%, compiled routing 12%, messages 7%
and the cipher 3%. No function outside the kernel had over 6%, so there was no hot spot to mend, and nothing was changed.
