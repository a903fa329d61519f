# The whole city

## The problem

Marrowford has 2 million phones and 4,000 fog boxes, and had never been run. 0.4.0 would have kept about 1,050
cores busy, nearly all with upkeep. So the cost to cut was cores for the whole city, the lab's included.
[The manual](../docs/scale.md) has the current figures.

## The roofline

What this design must send in the storm, computed from its periods. It leaves out the refreshing of offers.

| Cause | Packets a second |
| --- | ---: |
| 20,000 questions of 4.5 hops, there and back | 180,000 |
| Beacons every 3 s to the quarter of phones that have just asked | 180,000 |
| 48 heartbeats from each box | 190,000 |
| 1,670 joins, at the aim of 100 packets | 170,000 |
| 58% of phones call in every 130 s, at 10 packets | 90,000 |
| 42% of phones are experts, and send a keep-alive every 28 s | 30,000 |

A packet takes about 78 µs at its two ends before any handler runs, so these 840,000 take 65 cores. Two full
handshakes a join, at 5.9 ms, add 20. Resuming for each call and each rested asker, at 0.75 ms, adds 15. **The floor
is about 100 cores.**

## Where the time goes

We put a throw-away meter round each handler and timer. This is the storm of the whole city's first try, on
25 of its machines. It took 371 cores and 1.6 million packets a second.

| Work | Share |
| --- | ---: |
| Checking, delivering and refreshing offers | 24% |
| The lab: system calls, its loop and the apps | 21% |
| Opening, sealing and acknowledging packets | 14% |
| Handshakes, full and resumed | 11% |
| Phones' timers, views and beacons | 9% |
| Questions | 6% |
| Heartbeats | 3% |
| Learning from trips | 3% |
| Advice | 2% |

## Every try

All are `storm-after-calm` with 500 running phones to a box and a question from each every 100 s, on machines of
8 cores. Such a machine gives its processes about 6.3 cores, since its network takes the rest. Each is one run.

| Try | Phones | Machines | Segments | Joins a second for each machine | Good: calm | Storm | Lost | Worst 5 s | Over 98% after | Cores in the storm, scaled to the city |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | 160,000 | 8 | 4,000 | 83 | Collapsed | | | | | |
| 2 | 160,000 | 8 | 50,000 | 83 | Collapsed | | | | | |
| 3 | 80,000 | 8 | 2,000 | 56 | 99.93% | 99.75% | 1 | 47.5% | Not in 36 s | 650 |
| 4 | 256,000 | 16 | 6,400 | 67 | 99.89% | 99.76% | 1 | 91.0% | 16 s | 358 |
| 5 | 512,000 | 32 | 50,000 | 67 | 99.93% | 99.77% | 2 | 83.5% | 22 s | 404 |
| 6 | 2,000,000 | 125 | 50,000 | 53 | 99.90% | 99.75% | 8 | 60.6% | 22 s | 371 |
| 7 | 2,000,000 | 125 | 50,000 | 67 | 99.96% | 99.84% | 8 | 92.3% | 12 s | 330 |

No try that played had a loop, a missing reply or a missing label. Tries 3 to 7 had 86, 3, 47, 465 and 87 late replies, all in
stalls. In try 5 the machines' processes were killed, and in the others their power was cut. Each had a new world and newer code. Try 7 is
`79356a8`. It alone ran without the meter, which accounts for some of its saving in cores.

| Try | What it showed | What changed before the next |
| ---: | --- | --- |
| 1, 2 | A join took 60 ms and four full handshakes. One box reached 16,220 links against a median of 753. Once a few boxes were 30 ms behind, all labelled and no phone could sleep: probes went from 17,000 to 160,000 packets a second. | Half the density, to see play at all. [Beacons](beacons.md), and [acknowledgements that ride on replies](packets.md). |
| 3 | Half of all packets ran between hubs, mostly for offers. With an eighth of the boxes gone, phones pinged the dead ones 112,000 times a second. | Fewer homes and less advice, cut-offs shared among an agent's phones, only the experts of an owed keeper stay awake, huge pages, and a faster interpreter. |
| 4 | The machines were two thirds idle. | The whole map. |
| 5 | The whole map with a quarter of the phones makes 74% of them experts. After the loss all hubs labelled. | Refreshes by checksum, and resting phones call in groups. |
| 6 | Joining had all hubs label. In a live trace no keeper was owed for 100 s, and then for 6 s so many that their filter was full. From 3 s after the loss, when hubs are found absent, 250,000 views and 17,000 full handshakes a second put the slower machines' boxes 180 ms behind. | An agent's window stays open among thousands of keepers, and a refresh is cheaper. A phone is not told of lost boxes that are nothing to it, and one with a home left waits before it replaces another. |
| 7 | The first phones, who are all experts, still had every hub label for some seconds and 244 of them for two minutes. That was over before play. After the loss all hubs labelled, and two thirds still did at the end. We did not trace why. | |

The router's changes landed in groups between tries. Their own entries have each one's gain by itself.

## The aims

| Measure | 0.4.0 | Try 7 | Aim |
| --- | --- | --- | --- |
| Busy cores in the storm | About 1,050, extrapolated | 330 of 1,000, and 50 for the machines' network | 260 of 512: **missed** |
| Good share: calm, storm | 99.90, 99.82% for a tenth | 99.96, 99.84% | 99.9, 99.7% |
| 99th percentile wait: calm, storm | 283 ms for a tenth | 285, 296 ms | 300 ms |
| The worst 5 s after the loss | Collapse | 92.3% | 90% |
| Over 98% again after | | 12 s | 10 s: **missed** |
| The phones join in | | 243 s, started over 240 | 300 s |
| Phones treated as experts | 76 to 89% | 56% at the end | 48%: **missed** |
| The best-linked box over the median | 8 to 37 times | 2.8 times | 5 times |
| Asks that go straight to the expert | | 57% | 80%: **missed** |

The whole city was not tried on 512 cores. [Packets](packets.md) has the cost of a join and of a question.

## The lab's own share

| Change | Gain |
| --- | --- |
| An unsettled device is asked for its status four times a second, not on every pass | From 8% of a joining city's time to under 1% |
| Hubs form while the phones are enrolled and trained | The city's phones start about 45 s sooner, by the stages' times |
| An idle process wakes every 2 ms, not every 1 ms | An empty process takes 0.03 of a core, not 0.09 |
| The journal is flushed once a turn, not before each packet | Not measured apart |
| A timer that is already due waits for no tick. The wait held a box to 3,000 pieces of repair a second. | Not measured apart |
| Debian's Python, which is built with profiles, in place of a plain build | 80 to 71 s of `bench.network.costs --hubs 64 --phones 600`, one run each |
| mimalloc with huge pages as well | 71 to 59 s. Against the [huge pages](packets.md) that a packed process now takes by itself, 51 s against 52 and 58 on a smaller case. |

We did not put several devices' packets in one datagram. Among 1,125 processes each pair exchanges about one packet a second.

## Wrong guesses

- We read a miss whose path is only its asker as a question that never reached a box. The path comes from
  the reply, so it only says that none came. The misses after the loss were spread evenly over the askers' machines,
  which points at the boxes.
- We took doors shut by the rush of handshakes for a likely cause of the labels. While joining, at most two were shut in the
  minutes that we traced. After the loss, dozens were.
- A small map flatters. Try 4 lost the same share of its machines as try 6, and its dip was a quarter as deep.
