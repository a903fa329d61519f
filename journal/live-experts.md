# Asking live, and networks with no box, on the router for deposits

## The problem

With `--deposit-s 0` the router for deposits sent 2.3 times the packets of 0.6.0. With no box it was worse than 0.6.0,
and the old fault stories showed more once they were told through it.

All figures are single simulated runs of seed 1. Unless said, a world has 300 devices and 300 questions a second, for 60 s.

## Packets

`rush-hour` with 20 boxes, and every phone live. Each row adds to the last.

| Change | Packets, thousands | Asks for opinions, thousands | Good share |
| --- | ---: | ---: | ---: |
| 0.6.0 | 201 | 6 | 99.99% |
| The router for deposits, at first | 469 | 21 | 99.98% |
| A first opinion brings all that device's answers in the zone, and each reply's digest renews them all | 414 | 11 | 99.99% |
| Boxes wait 110 ms before they resend, not 30. An asker checks in often with one home, not all. The pool grew to 16 meanwhile. | 329 | 12 | 99.94% |
| A phone keeps an old home for 3 s after a move, and other small mends | 310 | 12 | 100% |

That is still 1.5 times 0.6.0's. Most of the rest is check-ins, which keep a live phone's radio awake, and the larger pool.

## No box

The first 15 relays are listed, whatever their capacity. Among 1,000 phones they could serve 3,000 queries a second, where the
strongest 15 could serve 16,000. 0.6.0 recruited those. So a small form of that is back: a volunteer keeps the same zones as the listed
phone that it relieves, with the standing of a stand-in.

| `no-fog` | Good share | Median wait, ms |
| --- | ---: | ---: |
| 0.6.0 | 99.83% | 176 |
| Listed phones alone, with homes that just cover the ring | 98.88 to 99.73%, on two commits | 194 |
| Relief, and eight homes | 99.39% | 167 |
| A phone checks in with all its homes when one turns steady | **99.91%** | 167 |

Relief was not what the small world lacked. Its misses were detours: a phone passed over the home that kept the zone, whose last view was from before `init`.

**At the scenario's own size it is still worse than 0.6.0.** That is 1,000 phones and 2,000 questions a second, here for 20 s.

| `no-fog` | Good share | Wait p50 / p99, ms |
| --- | ---: | ---: |
| 0.6.0 | 99.77% | 171 / 337 |
| As in the last row above | 99.56% | 164 / 287 |
| A phone makes no detour round a home that is full | 99.67% | 163 / 283 |

Of the last run's 124 timeouts and lost experts, 97 came in the first 2 s, while keepers held no opinions and sent for them all.
In the other 18 s it had 27, against 0.6.0's 58 timeouts. Bounding the opinions that a phone sends for at once is the next thing to try.

## Other worlds, with deposits

| Good share | 0.6.0 | Now |
| --- | ---: | ---: |
| `rush-hour` | 99.99% | 100% |
| `storm` | 99.88% | 99.99% |
| `two-fog` | 99.46% | 100% |

## A side with no box

Of 150 willing phones that lost every box, seven stepped up at once. They took 10 s to find each other, and 20 s after the loss 28% of
questions were answered. Now all phones call the same standbys, which take turns. One steps up, and 10 s after the loss 93% are answered, and then all.

## An expert whose only home is the entry

No keeper can ask it, since that would visit the entry twice.

| Option | Result |
| --- | --- |
| The entry asks such a phone first, and sends its answer along (`fea7ccf2`) | Two missing labels in the random schedules. A phone before the voucher on the path is a relay, whose past nobody had checked. And the entry did not learn when the phone had gained other homes. |
| The keeper names it in a labelled reply, and the entry asks it then | Kept. The answer is the best, with a needless label. |

## What the old stories found

- A keeper asked over a link that the phone had left, though its record named other homes.
- An expert that had missed one ask was left out of the next question's consensus, however much later that came. It is now retried meanwhile.
- A dead expert used up a deadline of 5 s.
- An answer was lost if the expert's record was replaced while it was being asked for.
- A phone whose only seed was no hub could never join.
