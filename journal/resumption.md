# Resumption, and the price of a full handshake

## The problem

When 36 of 60 fog boxes died and came back, 0.3.0 was 72% good on real processes and 98% in the
simulator, which has no processor. Every new link cost each end a TLS handshake and three round trips.
The new overlay also lets an idle phone drop its links, so its first question waits for one.

## What each change gains

`python -m bench.node.transport`: 5,000 dials over a city link, in virtual time. The machine was overloaded
throughout (load 140 on 32 cores), so processor times are about twice those of an idle one. The two
versions ran one after the other.

| | Wait, p50 / p99 | Dialler / answerer | A session |
| --- | --- | --- | --- |
| 0.3.0 | 143 / 484 ms | 910 / 890 µs | 2.1 KiB |
| Full handshake, with a cookie only for crowds | 94 / 437 ms | 947 / 908 µs | 2.9 KiB |
| Resumption | 46 / 146 ms | 45 / 43 µs | the same |

And 1,000 phones that dial one hub in the same instant, over a 50 ms round trip, on the tests'
imaginary network. It has no processor limit, so this shows the hub's pacing alone.

| | Linked after, median / last | Packets |
| --- | --- | --- |
| 0.3.0: callers over the pace are ignored, and come again | 1.85 / 3.85 s | 14,784 |
| They are told `LATER` | 1.85 / 3.85 s | 21,976 |
| `LATER` says when | 0.72 / 1.25 s | 8,808 |
| Resumed | 0.05 / 0.05 s | 3,000 |

The bare `LATER` was added so that silence could be blamed on packet size, and only made the crowd
louder. Its callers share one clock here, which is the worst case for the first two rows. On real sockets
(`bench.node.crowd`) the load on the machine hid any difference: medians ran from 0.8 to 2.8 s for both.

## TLS, or a handshake of our own

0.4.0's `bench.node.bare_handshake` is SIGMA-I straight on the primitives, with the same certificates.
It cost 418 µs a side against TLS's 653 in the same run, and would need no 55 KiB while it waits. The
five public-key operations alone are about 250 µs on a quiet core, against about 420 for all of TLS.

TLS stays. The other saves a third of something that a phone now does once a week for each hub, and it
would be an unreviewed key exchange guarding everything. Within TLS, SHA-256 in place of SHA-384 saved 4%
but needs a newer pyOpenSSL, and X25519 a further 2% through a private call. Neither was taken. So the
full handshake is shorter than 0.3.0's, and no cheaper.

Dropping a phone's OpenSSL context after every dial, to save memory, was a mistake: it cost the dialler
1,490 µs against the answerer's 865. It is now kept for 10 s.

## The design of a ticket

- **Not TLS's own resumption.** It would still build a TLS connection at each end, and its ticket keys
  would have to be got out of OpenSSL to survive a restart. This was reasoned, not measured.
- **No question in the first packet.** It would save a round trip, but could be replayed, and only a record
  of every nonce, kept through restarts, would stop that. Here the hub's nonce goes into the keys, and the
  hub opens on the first payload. A replay costs it one small reply and 3 s of a session's memory.
  That was later shown to be wrong: see [first-packet.md](first-packet.md).
- **Ticket keys are random, not derived from the hub's own key.** Deriving them would need no file, but
  whoever later stole that key could read every resumed session ever recorded.
- **Each resumption brings a new ticket with the old expiry.** A repeated ticket would let an onlooker
  follow a phone, and a fresh expiry would let one stolen secret last for ever. The new ticket is not
  written at once, since the saved one still works and a write costs more than the resumption.

## Rekeying

RFC 9001 allows an AES-GCM key 2^23 packets, or 2^28 if none is over 2 KiB (appendix B.1.1). One key serves
both directions here, so both count. A key phase bit, as in QUIC, would put a test on every packet's path.
Instead the dialler runs a full handshake that names the session, and both ends swap the keys in. The
same step renews the ticket of a long link, carries a renewed certificate, and tests a resumed path with
a full-sized packet.

## Cloned keys

Counting how often a name changes address would blame phones that move. Waiting for two runs to
alternate takes as long as the loser needs to notice. So the hub asks the replaced run at once, under that
session's key. Only a twin is there to reply, so there are no false alarms.
