# A processor for each simulated device

## The problem

After a 15 s outage, 0.4.0's real network stayed at 0% good. Its simulator could not show
that, since work there took no time: repair cost nothing, and no hub ever fell behind. So each
rule for load had been added after a run of real processes, and several could be removed with no test failing.

## Options

| Option | Why, or why not |
| --- | --- |
| Charge the time that the simulator itself spends on each event | A run could not be reproduced. |
| A price for each kind of message | A prototype fitted 67 prices to real nodes, to within 2% in total, and showed the collapse. But every change of protocol needs a new fit, and a new message is free until then. |
| Pause nodes at random, as `starve` does | More work would not make a node later, and that loop is the fault. |
| **A price for packets, bytes, timers, calls and handshakes** | Chosen. It knows nothing of routing. |

A turn is as in the real driver: up to 128 packets, the app's calls, and then the timers. A packet
leaves when the work before it is done. An idle device handles a packet at once, with no second pass
through the event queue. The buffer counts packets as Linux does.

The handshakes' prices are the prototype's. The others are round figures taken from its prices for
the common messages, and were not fitted again.

## How true the prices are

One box's share of a core, among 16 boxes and 48 phones on 0.4.0's routing. The real nodes were
compiled, one to a process, on a machine with other work. Each figure is one run.

| Questions a second | Real | Simulated |
| ---: | ---: | ---: |
| 20 | 1.7% | 0.4% |
| 400 | 5.7% | 1.1% |
| 2,000 | 10.3% | 2.9% |

So they are too low for a box with time to spare. The likely causes are that such a box wakes with
cold caches, which [costs 150 to 250 µs](processor.md) where the simulator charges 20, and that the
lab delays and records packets in the same process. Wake-ups vanish under load, so charging them would
let a box that is "50% busy" take on far more than twice its work, and make the triggers easier. A
relayed query is priced at about 110 µs, where [a full hub](hub.md) was measured at 46 to 107.

The prices also miss work that sends nothing. A tick that scans 4,000 hubs costs 50 µs here like any other.

## It shows the collapse

`python -m bench.triggers --small` on 0.4.0's routing: 4 boxes and 120 phones at 80 questions a second,
slowed 24 and 59 times. Each cell is the good share of the last 15 s, which begin 30 s after the trigger.

| Trigger | Not slowed | 23% busy | 55% busy |
| --- | ---: | ---: | ---: |
| An outage of all phones, 15 s | 100% | 99.8% | 0.3% |
| A quarter of the boxes frozen, 2 s | | 99.9% | 79.8% |
| The same, 15 s | | 99.7% | 98.5% |
| All the boxes frozen, 2 s | 100% | 52.7% | 0.2% |
| The same, 15 s | 99.5% | 31.8% | 58.3% |
| Half the boxes lost | | 99.9% | 98.2% |
| Everything restarted | 99.7% | 33.7% | 0.2% |
| Half the phones joining | | 100% | 99.3% |
| Ten times the capacity, 10 s | | 49.9% | 0.1% |

Phones are slowed as much as boxes. Otherwise a phone that volunteered would outdo all the boxes together.

## What is on by default

`lab simulate` gives every device a processor at full speed, since a simulator that cannot collapse
misleads. It keeps [the measured waits](fidelity.md) too, which stand for the lab's shared cores. A
story has no processor unless it asks, so that its times are exact.

## What failed

- Slowing the city by steps until the boxes were busy enough. For 50% it ended at about the speed for
  20%. Busy time is nearly linear in the slowdown, from 0.8% at 1 to about 45% at 60, so one calm run now gives the speed.
- At 12 questions a second the small city had to be slowed 91 times to be 50% busy. Then it was only 88%
  good before any trigger. With more questions it needs 59.
