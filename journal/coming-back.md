# Coming back with hubs that are half busy

## The problem

With [bounded repair](repair.md), a simulated city of 16 boxes and 1,000 phones came back from every
trigger if its boxes were 20% busy. At 50%, five of nine took over 45 s. The small city of four boxes
hid this, so CI now plays the full one.

Each packet's price was booked by its kind, for each 5 s. After a freeze of only 2 s:

| Where the boxes' time went | Share | Why |
| --- | ---: | --- |
| Pings, and the `BUSY` that answered each | 55%, for 5 s | Every phone pings every hub, and each queued ping got its own answer. |
| Full handshakes | 15%, for 20 s | A phone called whichever hub answered first. Its own homes had by then been silent too long, so it replaced them. |
| Deliveries of offers | 20%, for 15 s | 600 phones had a new agent. After an outage they had two or three in turn. |

A question waits at hubs up to six times, so a box that is 90% busy with such work answers few in time.

## What each change gained

Seconds until each 5 s is 95% good, at 50% busy. Each cell is one run, and each row adds to the one
before. Rules in one row were not measured apart, but each has a story that fails without it. A share
in place of a time is the good share 35 to 40 s after the trigger.

| Rules | All frozen, 2 s | All frozen, 15 s | Outage | Half lost |
| --- | ---: | ---: | ---: | ---: |
| Before | over 45 | | over 45 | 74% |
| A phone calls its own homes first, and waits for its agent. A queued knock is answered once. | 27 | | over 45 | 86% |
| The sweep spreads a zone over ticks. A hub refuses a handshake before a resumption. | 9 | 67% | 99% | 84% |
| A leftover volunteer keeps no zone. Of two agents, the advised one stays. | | 85% | 24 | 93% |
| After trouble, advice adds homes at a pace | | 75% | | 99%, then a relapse |
| Boxes keep 3 chunks in flight, and a busy home is called for longer | | 34 | 20 | 26 |
| As shipped | 7 | 34 | 19 | 22 |

The sweep mattered in a calm city too, whose worst seconds rose from about 84% to 99%. The relapse was
one handover of 119 kB, which took half a second of the receiver's processor.

The smaller window showed an older fault. A probe overtook a batch that was slower than the wait for a
retry, so the batch was sent again, and for ever.

## Shares, in a surge

A hub at which questions have waited 80 ms names, in each reply, the gap that it wants between one
phone's questions. It steers the total so that questions wait 15 ms. A phone refuses the surplus itself,
and resends nothing while it is at its share. The phone's own throttle stays for when no reply comes.

| Ten times the capacity for 10 s, 20% busy | Good meanwhile | Back in | Promise 5 |
| --- | ---: | ---: | --- |
| Before | 0.3% | 8 s | broken |
| Shares, while the throttle counted unsent questions as served | 0.3% | 15 s | broken |
| As shipped | 1.4% | 4 s | held |

About 3% is all that those boxes could serve.

## A phone's own answer after a surge

At 50% busy, questions still time out for 25 s after a surge. A phone whose share had ended gave its own poorer
answer to those, and a stable period fell under 90%. It now refuses for 30 s after it last met overload.

| Answers near the best in stable periods, seeds 1 to 3 | 1 | 2 | 3 |
| --- | ---: | ---: | ---: |
| Before | 89.8% | 91.9% | 93.1% |
| With the 30 s | 92.0% | 93.4% | 95.4% |

The good share did not change. We first blamed the end of shares, but letting them grow to two, three or four
times the demand gave the same runs.

## Wrong guesses

- That a hub should give no advice for a second after it was behind, and steer phones away from hubs
  that turn callers away. The pace did as well without either.
- That a supermajority shows that a volunteer has found the boxes. A new one claims it for 3 s.
- That shares could end once they exceeded the capacity. Phones whose questions had failed were still
  holding back, so the surge came a second time.

## Left as it is

- The first seconds of a sudden surge are lost, since phones send for 400 ms before they know.
- Boxes that thaw after 15 s read old pings for another 10 s. The labels need that many pings.
- Slow phones that lose all boxes recruit far more than 15 volunteers, which answer almost nothing.

## When the calm city became cheaper

The triggers slow every device until the boxes are half busy when calm. Cutting the calm costs therefore slowed
devices from 24 to 30 times, and the network no longer came back from the surge. Hubs' queues stayed 7 s long for
25 s after the last question of the surge. Seconds until it was back, one run each:

| Rules | Surge | All frozen, 15 s | Half lost |
| --- | ---: | ---: | ---: |
| Before | never | 37 | 39 |
| A hub that answers a ping as busy is resumed with twice a dial, not six times | never | 34 | 39 |
| That, and a full handshake waits for the ping's turn | never | 37 | 40 |
| The first, and knocks that have waited 2.5 s go unanswered | never | 36 | 39 |
| **The first, and a node whose input is over 1 s old resends nothing** | 31 | 33 | 39 |

Pings were half of the packets, so we blamed them first. But a hub dropped its phones' acknowledgements as
stale and resent to them all, and each resend drew another acknowledgement.

## A pause of two seconds

A test on real processes failed about one run in seven, in three ways, which the simulator then showed.

- A hub can be absent for a moment after a pause of 2 s, and a phone left it at once. It now waits 3 s.
- Twenty questions that the hub had swallowed throttled the next twenty, 3 s later. A lull of 2 s now clears the throttle.
- A phone with stale word that its homes were apart asked both, and gave the second's `no_route` over a keeper's refusal.
