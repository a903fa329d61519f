# Hubs that cannot keep up with their callers

Superseded by [repair.md](repair.md), and by [callers-turns.md](callers-turns.md) on how a hub tells callers to wait. A hub
that keeps callers out still labels.

## The problem

A city of 1,000 phones with no fog box, started together on 8 cores, never formed: 0.1 to 1% of answers
were good, and up to 224 labels were missing. Each node logged its counters every 2 s. They showed 1,000
dials a second failing, 11,000 handshake resends a second, and hubs with a tenth of a core each. A hub's
queue was longer than a handshake may take, so it did the work of each one and then lost it. A fifth of
the phones were still without a hub after 70 s, while the first keepers vouched without their offers.

## What was tried

One run of each, on 8 cores with seed 9101. Each row includes those above it unless it says otherwise.
Settling is given up after 50 s.

| Change | Settled | Hubs | Good share | Missing labels |
| --- | --- | ---: | ---: | ---: |
| None (`41b3fde`) | 19 of 1,000 | 16 | 0.3% | 10 |
| Handshake resends back off | none | 37 | 0.5% | 55 |
| A node that is behind answers a knock with a wait | 238 and 14, in two runs | 16 | 33 and 17% | 58 and 9 |
| Experts stop searching for keepers that they know of | 898 | 18, after a peak of 27 | 80% | 0 |
| No recruiting while a hub turns callers away or is turned away; a keeper that keeps callers out labels | 992 | 3 for 30 s, then 13 | 31% | 0 |
| In place of that, no recruiting only while it is turned away | all, in 45 s | 14 | 23% | 0 |
| No resend of what may be acknowledged in the node's own queue | all, in 49 s | 18 | 15% | 0 |
| Probes to a peer that acknowledges late are resent slowly | all, in 50 s | 14 | 21% | 0 |
| No helper is recruited while another hub is swamped | all, in 43 s | 13 | 99.1% | 0 |

Two more runs of nearly the last row gave 98.7 and 86.8%. So the 80% may be luck, and the two rules about
resends are not shown to raise the good share by themselves. They were kept because phones' probe
resends fell from 13,000 a second to between 1,000 and 10,000.

Once the city formed, the questions brought a second collapse. A weak hub recruited a helper, two thirds
of the phones dialled it, every hub fell behind, and the bursts that followed looked like demand for
another. Steady service needs 4.5 cores; one helper costs about 10 core-seconds.

## Against 0.2.0

Three runs of each, in turn, on a 32-core machine whose speed varied. Figures are good shares, in the
order run. The first three rows are of `becd7e4`, and the rest of `943f6c5`.

| Case and seed | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `no-fog` on 8 cores, 9532 | 7.6, 0.2, 2.7%, with 4,940, 14 and 441 labels missing | 97.1, 87.7, 99.4%, with none missing |
| `weak-hubs`, 9533 | 31, 27, 28%, with 80 to 170 late replies | 43, 47, 65%, with none late |
| `blackout`, 9531 | 91.3, 92.6, 92.7%; 142 late in the last | 94.2, 93.9, 88.5%; 2 late in the last, on a very busy host |
| `rush-20k`, 9602 | 99.49, 99.57, 99.54% | 99.57, 99.57, 99.56% |
| `rush-40k`, 9602 | 98.0, 98.0, 96.6% | 95.8, 97.5, 97.3% |
| `overload`, 9603: good answers a second in the surge | 1,538, 1,252, 1,533 | 1,193, 1,420, 1,297 |
| The same on 7 cores | 5,096, 5,971, 6,502 | 5,617, 5,464, 5,324 |
| One hub's rate | under 7,500, then 7,500 and 10,000 | 7,500, 12,500, 7,500 |
| A million rows imported | 35, 27, 30 s | 30, 25, 32 s |

The medians at 40,000 and in the surges are a little lower, though inside the old ranges. Giving up
sooner, so as never to be late, may cost that much.

The machine matters more than the version. On a faster one, 0.2.0 had 89.7% in `weak-hubs` and 99.2%
once its volunteers had settled, 2,626 good answers a second in the surge, and a p50 without leases of
1.16 times the floor. There 0.1.0 relayed 17,500 queries a second and imported a million rows in 20 s.

## Why the answerer names the wait

A caller cannot tell a swamped peer from a partition, and must keep calling across a partition. The
answerer knows which it is. It also knows until when its callers may be absent, which is what a keeper
needs in order to label. A wait that grows with the length of the episode needs no state for each caller,
so forged knocks take no memory.

## Wrong guesses

- That the missing labels came from a new network's keepers being sure at once. That is harmless if
  experts can get in. Any keeper that cannot be reached has the same fault, at any age.
- That backing off would do. Phones spent five cores on waking up, whatever they then sent.
- That slowing all resends to a late peer was safe. Two tests of the stream over a bad path failed, so
  only probes are slowed.

## What else it turned up

- A change of timing made the test of crossed dials fail. The old code failed too, on 7 of 2,000 seeds: a
  slow dial replaced the session at the far end and then timed out. It now gives way, and fails on none.
- A review found that a new keeper became sure from one that was keeping an expert out, and that a resend
  could be put off for as long as the node had been paused. Both are tests now.
- One saturated `weak-hubs` run at `d033056`, before those fixes, missed 2 labels. Its records were not
  kept. In a rerun each keeper compared its table with every offer over 10 s old. It found 8 gaps, all at
  helpers that were keeping callers out, and so labelling.
