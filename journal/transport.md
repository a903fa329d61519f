# Transport: UDP, a TLS 1.3 handshake, then bare AES-GCM

## The problem

A query has 400 ms for up to four mobile round trips on links that lose 1-2% of packets. A busy hub
relays thousands of queries a second on one core, four packets each. A thousand phones each open a
couple of dozen links as they start, and each phone process has about 25 MiB. So three costs matter:
the wait after a loss, the processor time of a packet, and the memory of a link.

## Carrying packets

These figures come from throw-away models made before the product, and were not repeated.

One request on a link with a 44 ms round trip and 1% loss each way took 296 ms at p99 over TCP, and
123 ms over UDP with resends. One loss on TCP uses most of the deadline, which settled UDP.

| Protection | Forwarding one message | Memory of a link |
| --- | --- | --- |
| AES-GCM with exported keys | 9 µs | 8 KiB |
| DTLS records | 15 µs | 114 KiB |
| QUIC, qh3 | 35 µs | not measured |
| QUIC, aioquic | 222 µs | not measured |

Exported keys won on both. The same models put a message across 1,000 processes at about 95 µs,
mostly for waking the receiver, so beyond this point fewer messages matter more than faster ones.

## The handshake

The plan was DTLS, since it is made for datagrams. A throw-away script ran 300 mutual handshakes of
each kind through pyOpenSSL's memory BIOs (OpenSSL 4.1, AMD EPYC, 64-byte names, one run):

| Protocol, signatures | Dialler / answerer | Flights, in bytes | Answerer's memory meanwhile |
| --- | --- | --- | --- |
| DTLS 1.2, P-256 | 431 / 415 µs | 166, 790, 724, 75 | 59 KiB |
| DTLS 1.3, P-256 | 444 / 423 µs | 213, 915, 663, 72 | 83 KiB |
| **TLS 1.3, P-256** | 391 / 379 µs | 224, 881, 628 | 55 KiB |
| TLS 1.3, Ed25519 | 467 / 449 µs | 224, 810, 557 | 55 KiB |

Every flight fits one packet, so DTLS's fragmenting and reordering would go unused. Its resend timer
starts at 1 s and reads the real clock, so it had to be replaced anyway. DTLS 1.2 also sends both
certificates in the clear, which would show a phone's name on every network that it joins, and DTLS
1.3 needs a very recent OpenSSL. TLS 1.3 has none of these drawbacks and was the cheapest. The price
is a cap of 700 bytes on a certificate, and a small envelope of our own for the cookie and resends.

Ed25519 was the first guess for the faster signature. It was about 19% slower here: a handshake
verifies twice and signs once, and OpenSSL's P-256 is hand-tuned.

## Three round trips, not two

This was 0.3.0's choice. The cookie is now demanded only of a crowd: see [resumption.md](resumption.md).

The dialler has its keys after two round trips and could open then. It waits for `DONE`, because:

- otherwise a revoked device would see its link open and then vanish, and could not tell its
  operator why;
- mobile links reorder, so its first payload would often overtake `FINISH` and be dropped;
- if it needs to hear from the answerer first, that comes after three round trips either way.

This was reasoned, not measured. Skipping the cookie while a node is idle would save another round
trip, but would let a forged packet cost a signature and 55 KiB.

## Small things on the hot path

- One key serves both directions, kept apart by the nonce, which halves the cipher objects. The
  early figure of 8 KiB a link proved pessimistic: one object measured 1.3 KiB.
- The header is the nonce, so there is no associated data to pass. An 8-byte nonce was no faster
  than the standard 12 (0.44 against 0.43 µs), so it is padded.
- The replay window records the packets that are missing, not those seen. A packet in order then
  costs one comparison, and the window can be 1,024 wide.

The product's own figures are [at the end](#the-cost-in-060-and-070).

## What fuzzing found

Nothing in the packet decoders. In the credential loader, a damaged `authority.pem` could pass one
parser and then raise from OpenSSL's, so the loader now verifies each root's own signature.

## The cost in 0.6.0 and 0.7.0

From `python -m bench.node.transport`, `bench.node.sessions` and `bench.node.stampede`, on one core of an AMD EPYC.
System calls are left out, and waits are over a city link.

| Measure | Result |
| --- | --- |
| Full handshake | 1.1 ms of processor at a phone and 0.9 at a fog box, or three times that among thousands of sessions; p50 94 ms, p99 437 ms |
| Resumption | 0.08 ms at each end; p50 46 ms, p99 146 ms |
| A reply to a question in the first packet | p50 50 ms, p99 146 ms; 970 bytes |
| Sending or receiving 80 bytes | 0.7 µs |
| 10,000 idle links | 1.7 KiB each; 23 ms of processor a minute in all |
| One more revocation, after 100,000 | 1.4 s to sign, 1.3 s to load, 660 bytes to pass on |
| 4,000 boxes dial one seed at once, on imaginary processors | All linked in 9 s with a core each, and 210 s with 31 to a core |
