# A crowd of callers at a slow hub

## Honest handshakes logged as untrusted

A hub forgets a dial after 3 s. With a longer queue, a second `HELLO` of that dial was taken for a new
one and got new TLS state. The `FINISH` behind it answered the first `WELCOME`, so it did not decrypt.
A test replays just that order, and failed. `FINISH` now begins with a hash of its `WELCOME`, and a
mismatch is counted as stale. This was the only such path found; the fault was not caught on real sockets.

## The problem

4,000 boxes start together and dial one to three seeds. `python -m bench.node.stampede` runs the real
wire on imaginary processors: 35 µs a packet and 0.9 ms a handshake at each end, on a whole core. A seed
with 1/31 of a core can refuse 460 callers a second, and they sent 8,000. Its queue was 7.6 s long, so
every `BUSY` came after its dial had ended, and nobody ever got in.

## Rules, and what each gains

Seed 1, 31 boxes to a core. A step is one of the four pieces of public-key work in a handshake.

| | 4,000 dial 3 seeds | Steps a link | 201 dial each other | Steps a link |
| --- | ---: | ---: | ---: | ---: |
| 0.4.0's rules | 6 links in 200 s | | 14.9 s | 8.10 |
| **All of the rules** | 86 s | 5.19 | 12.4 s | 4.26 |
| Without turns, which a caller keeps even if it hears of one late | 6 links in 200 s | | 15.6 s | 4.72 |
| Without slower resends to a hub that has named a turn | 92 s | 5.20 | 13.0 s | 4.30 |
| Without skipping callers who know their turn | 91 s | 5.26 | 12.4 s | 4.26 |
| Without giving up a dial that has no time left | 91 s | 5.33 | 12.6 s | 4.47 |
| Without the window of 16 `HELLO`s | 86 s | 5.19 | 12.5 s | 5.14 |

With one such seed it takes 210 s, and without the slower resends nobody is linked in 400 s. The price is
at a fast seed, with a whole core: 9.0 s against 6.2, though with 4.9 steps a link against 6.0.

The hub names the wait, since it knows the size of the crowd. A caller's own backoff would grow with the
length of an overload, however few were waiting. The hub also knows when the last turn is, and tells
routing that it is keeping callers out until then.

## Wrong guesses

- That turns would do alone. Each caller whose turn came met a long queue and knocked 7 times a dial,
  which kept the queue long.
- That turns could be at most 15 ms apart. At 100 boxes to a core nobody was linked. The gap is now ten
  times what a refusal is measured to take.
- That a round trip counts from the first try. With 19% loss, crossed dials then both failed in 16 of
  2,000 simulated runs, against 4. It now does so only at a hub that has named a turn.
