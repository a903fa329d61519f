# Sessions with no heartbeats

## The problem

An entry hub should send straight to any keeper, so it may hold 10,000 sessions that are nearly always idle. A phone's
should cost nothing at rest.

Most of that was already true. Heartbeats are the router's: an idle link holds no timer and sends nothing, and a session
follows a NAT's new port. A test now rests one for three days. Two things were missing.

## More links than tickets

A node held 512 tickets, and its review each minute rekeys any dialled session that has none. Each new ticket pushed out
another. `python -m bench.node.sessions` has one hub dial 10,000 others. Uncompiled, on a busy machine:

| | Handshakes begun by a review | Its processor time |
| --- | ---: | ---: |
| 512 tickets (one review) | 9,489 | 8.0 s |
| 32,768 tickets | 0 | 27 ms |

Compiled, a review takes 23 ms, and a link with its session and ticket takes 1,738 bytes. The first figures for memory, 2.2 and
3.4 kB, were wrong: they counted the holes that the benchmark's far ends left in the heap.

Each session still needs a full handshake every six days, which for 10,000 comes to about one a minute. They can all fall
due together, as when the hub's certificate is renewed, so a review begins at most 128. The tickets' file is written whole
after each, and at about 3 MB that would be 4 GB a day (reasoned, not measured). So only the newest 512 are saved, and a hub
that restarts meets the rest by full handshakes.

## A peer that has restarted

The time from sending on a dead session, which is the same on both wires:

| | Round trip | Suspect | Ended |
| --- | ---: | ---: | ---: |
| By silence | 4 ms | 310 ms | 10.5 s |
| With `GONE` | 4 ms | 4 ms | 94 ms |
| By silence | 40 ms | 370 ms | 10.5 s |
| With `GONE` | 40 ms | 40 ms | 220 ms |

QUIC's stateless reset would end the link in one round trip. It was not built. It needs a token for each connection id, from a key
that outlasts the hub's run, and a resuming dialler does not know the id when it writes its note. Our ids have only 31 bits, so
tokens could also be collected in advance. A router steers away as soon as a link is suspect, so the faster end would gain little.

Believing a bare `GONE` would let any onlooker end a session. With the probe, 100 forged ones cost two packets.

`Wire.disowns` is off unless a router asks for it. A router with heartbeats needs it less, and further packets would
reshuffle its fault schedules.
