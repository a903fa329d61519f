# What a packet, a handshake and an idle hub cost

## The problem

In the whole city the layers under routing took about a third of the processor: handshakes 14% in the
storm and 38% while phones joined, and packets as such 14%. A third of all packets were bare
acknowledgements or probes. With the lab's share and the machines' tunnel, a packet cost about 150 µs.

The machine here is a 32-core AMD EPYC with a load of 20 to 30, so two runs of the same code differed by
30%. Versions were therefore run at the same time, and where it says so on the same core, which repeats
to about 2%. Each figure is one such comparison.

## The roofline

| Item | Floor | Before |
| --- | --- | --- |
| A full handshake, both ends | 0.55 ms: each end makes a key (19 µs), signs (30), verifies twice (82 each) and exchanges (62). Bare TLS takes 1.15 ms in a warm loop. | 1.5 ms warm, 2.3 ms for a phone's first, 6.2 ms in the city |
| A resumption | 0.2 ms warm | 0.96 ms in the city, with the link above it |
| A second of an idle hub | 48 heartbeats out and 48 in | 7.5 ms, of which routing and links are about 1.6 |
| Sealing a packet | 0.56 µs | 1.35 µs among 100,000 sessions |

The same code is three to five times slower in a city than in a loop, and no function stands out. Each
event finds its objects in no cache and their pages in no TLB. So the largest gain was in paging.

## What each change gains

| Change | Measured on | Before | After |
| --- | --- | ---: | ---: |
| The heap on huge pages | A packed run of 60 boxes and 1,500 phones, processor seconds of the hubs' process. It was often saturated, and finished sooner. | 119 | 96 |
| | The phones' process | 73 | 57 |
| Frames: an ACK rides on the reply | Packets of a join, simulated with 150 boxes and corked turns | 162 | 153 |
| | A rare asker's question, and a published change | 39.6, 16.3 | 41.4, 16.9 |
| Phones borrow one TLS context | A phone's first one, two and three handshakes, both ends, caches emptied between flights, in ms | 3.0, 5.1, 7.1 | 2.4, 4.6, 6.9 |
| SHA-256 in TLS, not SHA-384 | The same | 3.0, 5.2, 7.4 | 3.0, 5.1, 7.1 |
| Sessions share one cipher context | Sealing 80 bytes among 1, 100 and 100,000 sessions, in µs, same core | 0.57, 0.56, 1.35 | 0.56, 0.80, 0.67 |
| | Bytes of a session's cipher | 1,207 | 39 |
| `-fvisibility=hidden -fno-plt` | Simulated forming, idling and joins, same core, three times | | 1 to 5% less |
| Sets for neighbours, and no negated bitmaps | A simulated second of an idle hub among 1,000, simulator included, same core | 1.87 ms | 1.66 ms |

The question's and the change's counts are small differences from a background of 150 packets a phone, so
they show no gain from frames, and perhaps only noise. A resting phone's return is now 9 packets: two to resume,
`Hello`, the hub's greeting, `Summary`, its ACK, `SummaryAck`, `Goodbye` and its ACK.

Not timed by themselves: the minute's review of sessions, which took 1.1% of the city, now judges only
certificates that have expired and tidies once in ten minutes; and cookies are made with BLAKE2s, at 8 µs
against HMAC's 21.

**Huge pages.** Most kernels give them only on request, and Python makes none. `use_huge_pages` cuts Python's
arenas from advised chunks and advises malloc's heap. Freed arenas are kept for reuse, so a process stays at its
peak size. Only a fog box's own process and the lab's packed ones call it. A phone gains little and would hold more ([processor.md](processor.md)).

**A held ACK.** It says how long it was held, so the round trip is unaffected. Probes, resends and a full window
are acknowledged at once, so failure detection waits at most 30 ms longer, once. A phone holds none, since a
second wake-up would cost it more than the packet.

## Against 0.4.0

This includes all the changes to routing.

`python -m bench.network.costs --hubs 40 --phones 400`, and the first two rows again with 200 hubs, compiled, on an
otherwise idle 32-core AMD EPYC. `1b72971` (0.4.0) and `9cbeadc` ran alternately, three times each. Packets are exact.
Times are the simulator's, with no cryptography or system calls: the median and the range, in ms.

| Action | Packets, 0.4.0 | Packets, now | Time, 0.4.0 | Time, now |
| --- | ---: | ---: | --- | --- |
| A second of an idle hub, among 40 | 78 | 48 | 0.9 (0.9 to 1.6) | 1.1 (1.1 to 1.9) |
| The same, among 200 | 150 | 48 | 5.0 (2.4 to 6.1) | 1.2 (1.1 to 1.9) |
| A join, among 40 | 116 | 125 | 7.0 (5.7 to 8.8) | 9.0 (8.7 to 13.0) |
| The same, among 200 | 128 | 140 | 13.1 (8.7 to 18.0) | 12.4 (12.3 to 17.3) |
| A second of an idle phone | 0.86 | 0.47 | 0.044 (0.025 to 0.135) | 0.016 (0.005 to 0.024) |
| A rare asker's question | 45 | 32 | 4.1 (2.0 to 5.6) | 2.5 (2.0 to 5.3) |
| A published change | 41 | 16 | 4.5 (2.4 to 5.1) | 1.1 (1.1 to 3.1) |
| A lost box | 6,644 | 4,485 | 706 (637 to 1,060) | 459 (132 to 721) |

The host's speed drifted by a factor of two during the runs, so trust the packets. A join here is dearer than in
0.4.0, and misses its aim of 100 packets, as the question misses 15. In this town 88% of phones keep links,
against about half in the city.

## Rejected

| Idea | Why not |
| --- | --- |
| A key exchange of our own | It would save over half of a handshake, but TLS is what has been reviewed ([resumption.md](resumption.md)). |
| One signature algorithm offered | No gain |
| Link-time optimisation | No gain over the two flags, and a longer build |
| Compiling the handshake modules | Built, and failed at once on an attribute that a call resets. The estimated gain, under 1% of the city, did not justify that hazard in this code. |
| Half as many heartbeats | Reasoned, not run. Gossip reaches 4,000 hubs in about 0.65 s at 48 a second, and a hub is steered around after 0.75 s. It needs a schedule that follows the grid. |
| Refusing handshakes from 160 ms behind, not 80 | Fewer hubs would report trouble, but at 50% busy the simulated network came back later: in 40 s against 34 from losing half its boxes, and in 33 against 25 from half joining. |
| Skipping pings to a busy hub until its turn | With slower resends of `RESUME` it mended a surge that never ended, in 41 s. But it delays an asker's finding a second side, and for homeless phones alone it was not enough. |
| `Goodbye` as a cast | It saves one packet in nine, but each one lost leaves a hub with a dead link for 41 s. |

## Wrong guesses

- That acknowledgements, being a quarter of packets, would nearly all go. Over a third answered probes, which have no reply to ride on,
  and beacons removed those. Of the rest, many answer the last message of an exchange.
- That a handshake's Python was its cost. Reading the certificate is 89 µs of 1,200 at each end, and the rest is mostly OpenSSL's.
- That a shared TLS context is free. Giving each connection the certificate and key costs 270 µs, so it loses from about the fourth handshake, and a fog box keeps its own.

## What is left

A resting phone that kept its session, with no link above it, would return in 3 packets and skip the resumption.
That is the largest saving in sight here, but homes take a link for presence.
