# Giving the rivals a fair try

A rival that loses through a poor setting or a bug proves nothing. Settings were chosen on seed 1
and measured on seed 7001. One fix, for overload, followed a first run on 7001. The sections up to
*Left open* date from 0.3.0. OpenDHT and NATS follow them.

## The textbook scheme

Simulated `rush-hour`, 1,000 devices, 15,000 q/s for 4 s. Each row changes one setting from degree 3,
preference 0.5, summaries by context, discount 0.97 and learning rate 0.3.

| Change | Good share | p50 / p99 ms |
| --- | ---: | ---: |
| none (chosen) | 86.5% | 103 / 260 |
| summaries by segment | 71.8% | 118 / 269 |
| summaries by zone | 52.4% | 123 / 273 |
| degree 1 / 2 / 6 / 10 | 86.5 / 86.4 / 86.0 / 85.8% | 100-103 / 247-257 |
| preference 0 / 1 | 86.5 / 86.4% | 102 / 259, 108 / 283 |
| discount 0.9 / 0.995 | 86.4 / 86.4% | 102-104 / 257-258 |
| learning rate 0 / 0.05 | 86.0 / 86.4% | 104 / 262-264 |
| a phone expects nothing beyond a hub's summary | 86.3% | 103 / 257 |
| capacity ignored | 99.998% | 98 / 212 |

Only the grain matters. The last row shows why the rest do not: with summaries by context the
routing is already right, and nearly every miss is a node at its capacity. Degree 3 does as well as
1 and leaves a phone other links when a box dies.

Summaries by context amount to a full index on every fog box, which a textbook would call too fine.
They stay, because coarser ones lose for a reason that has nothing to do with load.

"Capacity" can mean that a node refuses the excess or that it suffers it. Both are kept, as
`textbook` and `textbook-unbounded`, since either alone would hide half of the story.

We expected stale tables in `storm` and did not get them: with changes sent four times a second,
under 2% of entries are wrong. We did not slow the summaries to produce the failure.

## Kademlia

The package as it comes overwrites one gateway's value with another's, crawls the network for every
write, and evicts a contact after one late reply. A team would not leave it so, and `kademlia_index.py` lists
what was changed. Those changes were made from reading the package; the stock behaviour was not timed.

1,000 processes on 32 cores, `rush-hour`, with alpha 1 and a 100 ms timeout unless stated:

| Setting | Seed | 10,000 q/s | 20,000 | 30,000 | 50,000 |
| --- | --- | ---: | ---: | ---: | ---: |
| k = 20, first version | 1 | | 99.6% | | 0.5% |
| k = 3, first version | 1 | | 4.4% | | 0.3% |
| k = 3, alpha 2 / timeout 300 ms | 1 | | | | 0.2% / 0.4% |
| k = 20, fewer idle wake-ups and resends | 7001 | | 99.8% | 1.8% | |
| k = 3, the same | 7001 | 99.95% | 11.7% at 15,000 | | |
| k = 20, final | 7001 | | 99.8% | 98.7% | 87.4% |
| k = 3, final | 7001 | | 99.8% | | |

k = 20 wins because a look-up becomes a local read, and then alpha and the timeout have no part in
it. The runs at 50,000 q/s were too far past the limit to rank those two for k = 3, so they are untuned.

The step from 1.8% to 98.7% at 30,000 q/s has two causes, which we did not separate. The lab began to
schedule fog boxes ahead of phones, and the rivals began to wait longer before resending, and to drop
expired queries, when short of processor time. Figures from before that step would have halved the
rival's rate, so all runs near the machine's limit were repeated.

## Faults in the rivals that would have flattered Hivewise

- Nodes that started together sometimes formed an island, and good share fell to between 29% and 68%
  in a small city. The simulator starts nodes in order and never showed it. Nodes now try further seeds.
- Taking every node with a capacity over 500 as a hub made 79 phones into hubs, too many for all to
  link to each other, so some refused questions that had answers. Only fog boxes are hubs.
- Calls between gateways were resent after 30 ms, before the expert could have replied.

## Left open

`textbook` broke the one-reply promise in its `storm` run. The run's records were not kept, so the
cause is not known. In `stadium`, `kademlia` loses about half of the answers for some 4 s when the
paused expert resumes; probably the phone is slow to learn that its gateway has dropped the link.

## Outside systems

All the rivals above are our own code, even the one on the `kademlia` package. So we added what a
team would really pick: OpenDHT 4.4.2 with no centre, and NATS 2.9.10 with one. They run inside the
same node processes, with the same models, apps and checker.

### OpenDHT

Its code was last in 0.4.0. It was dropped as the worse of the two DHTs: at 40,000 q/s and the default
capacity it was 80.4% good, and `kademlia` 96.0% (*First figures*, below).

It replaces only the index of the Kademlia rival, and shares its gateways, cache and merging. It
runs on the fog boxes alone, since on phones each step of a look-up would cost 45 ms or more.

| Use of the DHT | Result, seed 1 |
| --- | --- |
| A `get` for each question that misses the cache, 1,024 keys (`opendht-get`) | 99.6% good at 200 q/s among 40 devices, on 3.7 cores of fog boxes. Among 1,000 it is 5% good at 1,000 q/s. |
| Every box listens to all of 256 keys (`opendht`, chosen) | 99.3% good at 20,000 q/s on 21.9 cores. `kademlia` had 99.6% on 21.2. |

A `get` of a key with 12 values took 241 datagrams, 44 ms and 23 ms of processor time among 12
nodes. With `listen`, no question waits for the DHT, so this rival is the Kademlia one with dearer
writes: a `put` took 60 datagrams before any listener was told. The numbers of keys were not tuned.

OpenDHT owns its socket. The kernel that we had lacks `netem`, and a relay for each pair of boxes
seemed to fail, since nodes pass on each other's addresses. It works because OpenDHT reads a
loopback address in such a list as the sender's host. Each box catches its datagrams on loopback and
sends them on its links, where they meet the lab's delay and cuts. That costs OpenDHT a trip through
Python and encryption for each datagram. It hurts `opendht-get` much, and `opendht` only in writes.

A fault of ours that would have flattered Hivewise: calling `bootstrap` for every box left islands
of two when boxes started together, and the good share was anywhere from 5 to 89%. Each box now
pings every other until it replies, before it writes or listens.

### NATS

Beside one server, a directory in a quarter as many processes as there are cores holds every offer.
It asks the best expert, repeats the answer for 1 s, merges identical questions, and turns to the
runner-up when an expert is busy, gone or slow. We did not build the simpler form, in which the best
expert subscribes to a subject for each context: with no cache, it would herd as `textbook` does.

| Client on the devices | 20,000 q/s, seed 1 | Highest rates, seed 8801 |
| --- | --- | --- |
| The makers' `nats-py` (`nats-py`) | 99.75% good, p50 86 ms, 21.0 cores | 94.5% at 30,000 |
| The protocol spoken directly (`nats`, chosen) | 99.78% good, p50 70 ms, 19.0 cores | 98.8% at 40,000 |

The first column is from before the node had its own event loop. That loop is quick for the node's
own sockets and slow for asyncio's, so the chosen client uses the quick path, and takes the same naps.

The directory adds the city links, as a fog box does in the lab: it holds each message to or from a
device for a delay drawn from the same table, with the centre as the fog box's end. Where the table
says "lost", TCP would send again, so the message waits 90 ms and is drawn again.

| Flatters NATS | Flatters Hivewise |
| --- | --- |
| No TLS, while Hivewise encrypts every packet. | The directory is Python, though the server is Go. |
| A loss costs TCP's shortest wait, and holds up no later message. | The centre shares the machine's cores. A real one would have its own. |
| The centre never fails and has no declared capacity. Worlds with cuts are skipped. | Debian's server is some years old. |
| The delay counts from when a device sent, which hides the server's own queue up to about 20 ms. | |

Our first directory turned to the runner-up after a fixed 200 ms. On a starved machine every expert
is that slow, and at 60,000 q/s it was 1.7% good. Patience now follows how long experts lately take,
which gave 19% under a like load. Neither run had the processors that the rate needs.

### First figures

1,000 processes, `rush-hour` for 20 s, seed 8801, the compiled build, one run each. The 32-core
machine was shared and the node's code changed between runs, so these are lower bounds and rank the
designs only roughly. *Others* is the cores that everything else used meanwhile.

| Design | q/s | Fog capacity | Good | p50 ms | Cores | Others |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `hivewise` | 45,000 | 25,000 | 97.5% | 68 | 20.3 | 10.2 |
| `kademlia` | 40,000 | 5,000 | 96.0% | 117 | 23.4 | 5.5 |
| `kademlia` | 45,000 | 25,000 | 95.7% | 116 | 22.5 | 6.9 |
| `kademlia` | 50,000 | 25,000 | 76.3% | 131 | 21.3 | 10.2 |
| `nats` | 40,000 | 5,000 | 98.8% | 82 | 23.5 | 4.9 |
| `nats` | 45,000 | 5,000 | 97.0% | 107 | 19.7 | 9.6 |
| `nats` | 50,000 | 5,000 | 93.6% | 98 | 17.3 | 12.7 |
| `nats` | 60,000 | 5,000 | 19.3% | 79 | 17.7 | 10.9 |
| `nats-py` | 30,000 | 5,000 | 94.5% | 134 | 20.0 | 11.1 |
| `opendht` | 30,000 | 5,000 | 98.6% | 77 | 20.9 | 7.6 |
| `opendht` | 35,000 | 5,000 | 89.3% | 126 | 20.4 | 10.8 |
| `opendht` | 40,000 | 5,000 | 80.4% | 129 | 21.7 | 8.8 |
| `opendht` | 40,000 | 25,000 | 96.5% | 112 | 20.6 | 8.1 |
| `textbook` | 7,500 | 5,000 | 98.6% | 110 | 12.6 | 8.0 |
| `textbook` | 10,000 | 5,000 | 97.3% | 114 | 12.6 | 18.6 |
| `textbook` | 15,000 | 5,000 | 92.5% | 139 | 16.0 | 15.2 |

Except for `textbook`, every failure is on a full machine, so the limits follow the cores that were left.
NATS carried 50,000 q/s at 93.6% on 17 cores, and should go well beyond that on a quiet machine.

## On ten machines

`bench.spread` at `9715159`, one run each. The ramps shared one set of ten 8-core machines, and the losses another.
Good shares are from second 10. Cores leave out NATS's centre.

| Design | World | q/s | Good | p50 / p99 ms | Cores | Most misses |
| --- | --- | ---: | ---: | ---: | ---: | --- |
| `hivewise` | `ramp`, seed 9301 | 80,000 | 99.20% | 77 / 208 | 31.9 | `busy` at the phone |
| | | 100,000 | 96.41% | 83 / 249 | 35.2 | `busy` |
| | | 120,000 | 90.02% | 89 / 300 | 38.0 | `busy` at the phone |
| `nats` | | 40,000 | 99.28% | 72 / 205 | 13.6 | A runner-up's answer |
| `kademlia` | | 40,000 | 99.10% | 67 / 216 | 21.5 | The same |
| `nats-unbounded` | | 100,000 | 99.42% | 98 / 299 | 23.4 | Timeouts |
| | | 120,000 | 98.92% | 112 / 338 | 26.5 | Timeouts |
| `kademlia-unbounded` | | 80,000 | 99.85% | 78 / 255 | 32.5 | Timeouts |
| | | 120,000 | 99.26% | 93 / 325 | 38.3 | Timeouts |
| `hivewise` | `boxes-lost`, seed 9404 | 20,000 | 92.60% | 79 / 368 | 18.8 | `busy`, timeouts |
| `kademlia` | | 20,000 | 89.06% | 79 / 368 | 14.8 | Poor answers, timeouts |
| `nats` | | 20,000 | 99.77% | 71 / 201 | 9.9 | A runner-up's answer |
| `nats` | `centre-lost` | 20,000 | 0.20% | 368 / 370 | 8.1 | Timeouts |

What changed to give the rivals a fair try:

- NATS has a server and two shards of the directory on each machine. A device picks its server by a hash, so most
  cross the network, as Hivewise's phones do. A link's delay now adds to the real one. One server alone
  (`nats-one`) was only rehearsed.
- A phone of the DHT that loses its gateway dials four boxes at once, and no longer waits out each dead one.
- **We expected processors to limit both, and they did not.** A few weak experts did. Adding up one ask a second for
  each context predicts losses of 0.7, 1.3, 2.5 and 3.4% at 40,000, 50,000, 80,000 and 120,000. A comparison on that
  alone would flatter Hivewise, so both were also run with no regard for capacity, and then they win.

Left open:

- 0.4.0 was 97.4 and 99.45% good at 120,000 on other such machines, so Hivewise has probably got worse there. Boxes
  refused 9,950 queries and apps got 133,064 `busy`, which points at the phones' shares and throttle.
- `kademlia-unbounded` was not run above 120,000, so its limit is not known.
- Why `kademlia` goes on giving poor answers after the loss was not traced. It may be a fault of ours.
