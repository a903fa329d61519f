# Letting the kernel drop a surge

## The problem

At ten times its capacity, a hub of 0.6.0 gave 2% of its usual good answers. Refusing a question costs about a fifth of answering it,
and the replies that would finish earlier questions waited behind the new ones.

## The design

A box has short buffers for new questions and for new callers. The kernel drops what does not fit, and those drops start the pacing of phones.
[Overload](../docs/overload.md#the-short-buffers) has the rules.

## One hub, on real sockets

`python -m bench.hub --crowds 3 --seconds 3 --surge RATE`, compiled. The senders heed no pacing. The machine had twice as much work as cores, so the figures are rough.

| Asked a second | Right in each second |
| ---: | --- |
| 15,000 | 9,709, 10,626, 14,009 |
| 30,000 | 11,301, 14,276, 13,808 |
| 150,000 | 13,317, 14,378, 15,067 |
| 100,000, in another run | 9,041, 13,527, 12,315 |

On loopback the sender pays for each drop. A real box would pay in interrupts.

## A city, simulated

`python -m bench.surges flood ninefold`, with four boxes that were 37% busy before. Each cell is the median of five seeds, then the worst.

| | The same phones ask 4,400 a second | Nine times as many phones wake |
| --- | ---: | ---: |
| Good answers a second, before | 115 | 38 |
| The most in a slow rise to four times that | 442, 424 | 100, 93 |
| In the surge, of that | 147%, 145% | 99%, 86% |
| In its worst second | 68%, 65% | 49%, 40% |
| Pings for each question | 0.03, 0.03 | 0.02, 0.03 |
| Late replies | 0 | 0 |
| Back after its last question in | 0 s | 0 s |

The first column's rise ended below the city's peak, so its shares flatter. Its worst second is 46% of the surge's own mean.
The benchmark's rise now goes further, and has not been run since.

## What went wrong

- **One short buffer was not enough.** A phone that wakes puts its question into a dial, which costs a box ten questions. With dials in the main socket,
  the ninefold surge gave 1 to 4 good answers a second, and the boxes were 18 s behind.
- **A buffer that was sized by the rate of questions shrank to two packets** while a box was busy with deposits. It is now sized by what a question costs.
- **A stall looked like a crowd.** Questions that came while the machine stood still had waited long, and were refused as `busy`.
  Only a wait behind other requests counts now.
