# No answer to overload adds work

**The problem.** In 0.8.0 a ten-second slowdown left 320 simulated boxes answering a third of their questions 40 s later. A box refused half of
8,000 route legs a second with 7% of a core in use. Losing 60% of 20 busy boxes left 87% good in the worst 5 s, mostly because all six keepers of a zone were dead.

The simulated cities below are these. Each figure is one run, unless it says otherwise.

| City | What it has |
| --- | --- |
| Busy | 20 boxes at 12% of a core, and 300 running phones that ask 1,500 times a second |
| Asleep | 40 boxes, and 1,000 phones that wake in turn |
| Slice | 320 boxes at 4% of a core, in two columns of a list of 10,240. All are six times slower for 10 s. |
| Last box | Four boxes at 6% of a core, 56 phones and 100 questions a second. Three boxes die. |

## Eight keepers, within the cap

Eight of 20 boxes hold 40% each, and the cap is half. So the busiest box must be within a quarter of the mean.
This is the most that any box would hold, as a part of its cap: the worst of six generated cities of each size. A context counted if some device had three trips in it.

| Placement | 400 devices, 20 boxes | 1,000, 20 | 400, 24 | 600, 30 | 800, 40 |
| --- | ---: | ---: | ---: | ---: | ---: |
| The six nearest, as in 0.8.0 | 1.06 | 0.90 | 1.00 | 1.05 | 0.81 |
| The eight nearest | 1.18 | 0.97 | 1.11 | 1.05 | 0.84 |
| Four nearest, and four opposite | 0.97 | 1.17 | 0.81 | 0.83 | 0.79 |
| Four nearest, and four wound 13 times | 1.08 | 0.98 | 0.92 | 0.80 | 0.70 |
| A hash of the zone | 0.95 | 0.92 | 0.88 | 0.80 | 0.69 |
| Wound 3 times round the ring | 1.06 | 1.05 | 1.00 | 0.78 | 0.78 |
| Wound 8 times | 0.89 | 0.87 | 0.82 | 0.76 | 0.71 |
| **Wound 13 times** | 0.91 | 0.91 | 0.84 | 0.80 | 0.68 |

Winding leaves the boxes' ring alone, so a box has the same few fellows. Eight turns would put all zones at one place in a map of eight equal zones, and 13 is prime.
Only lists of 20 to 39 are wound. From 40 on the cap is 20/N, which leaves room, and a route's legs should meet few keepers.
Up to 128 boxes the keepers are still chosen among at most twelve. With sixteen, a box in a rare sector reached 1.03 of its cap.

**It costs** a move of nearly every zone when a list grows to 20 or to 40. By calculation a tenth to a seventh of the zones then have only new keepers, which label for 130 s.
A box tells phones of just one of its 13 runs of zones, so a phone that is asked live more often needs a relay. Neither was measured.
Zones have since been made to [move a few at a time](bugs/1080-stand-ins-are-a-central-index.md).

**The upgrade is a change of list.** A keeper proves its table whole by counting the keepers of each earlier list. If the same list simply meant other keepers, five blank
ones could vouch for a zone that they never had. So the list says from which number the new placement holds, and the usual handover does the rest.
A box of 0.8.0 would ignore that field, and the authority is upgraded before the boxes. So in an older network the operator sets it, and the authority reminds them.

**Stand-ins.** On a side with no quorum the nearest present box stood in, and ten boxes at random leave gaps of three times the mean.
Now each has a limit of half its cap, or an even share, and the surplus goes to the next nearest. [Bug 1080](bugs/1080-stand-ins-are-a-central-index.md) has what is left.

## Admission

A box has no `capacity` unless one is set. The short buffers and the limit on waiting already shed what its processor cannot do.
Against a capacity that is set, a packet costs one question, and an eighth for each further query in it. One that has no ready reply, and is served by itself, costs a whole one.
At first only a route's legs were cheap. But the Python client sends its routes as single questions, so a box of 5,000 still refused 39% of 8,000 legs a second. It now answers all.

| Busy | 0.8.0 | Eight keepers and no capacity |
| --- | ---: | ---: |
| Ninefold for 6 s: worst 5 s | 43.6% | 89.7% |
| 60% of the boxes lost, five draws: worst 5 s | 86.9% | 97.5% |
| The same: labelled | 41% | 4.1% |

Alone, on 0.8.0, eight keepers took the second row to 96.4%, and three times the capacity took the first to 81%.

## Deposits that overload asks for

A hub that has lost its quorum names every zone as needy, and each phone then deposits everything again. A slow hub loses its quorum, so it stayed slow.

| Slice: answered 10 to 20 s after the slowdown | Seed 1 | Seed 2 | Seed 3 |
| --- | ---: | ---: | ---: |
| 0.8.0 | 19% | 37% | 21% |
| A strained hub names no needy zones | 96.5% | 79.5% | 96.2% |
| And begins to pass no keeper over | | 85.8% | |

[Givers](givers.md) have since taken all three seeds over 95%. Here seed 2 misses that goal, and is at 97% in the next 10 s. It answers only 64% before its slowdown, so phones have a backlog of first deposits.
Six spares in place of ten changed nothing there, and nor did naming no zones in place of the last ones. The two guards alone, on 0.8.0, gave it 95%. What costs the difference was not traced.
A strained entry's receipts now wait for a keeper that is present and silent.

**The last box** showed three more ways into the same loop. This is the share answered in each 10 s after the deaths.

| Change, each on top of the last | Share answered, % |
| --- | --- |
| None | 75, 91, 100 |
| A strained hub names no needy zones | 78, 91, 95, 88, 99, 45, 99, 79, 93 |
| It repeats what it last said, and asks one phone after another | 98, 100, 100, 100, 100, 100, 46, 99, 76 |
| Phones end their holding back at different times | 98, and then 100 for 140 s |

The first guard alone made the needy zones come and go with the strain, and each change has a phone send them all.
The dip at 60 s came from phones that had all seen the strain end together, and all went on 55 s later.
On real processes, 60 nodes on one core with three of four boxes killed were 99.8% good at 100 questions a second even in 0.8.0, and 98.9% at 500. So only the simulator shows this.

A phone also held back renewals that a returned keeper had asked for, for 55 s after a surge. Those now wait 9 s at most, which mends schedule 954775.

## Spares

Asleep, after losing 60% of the boxes, in three draws:

| Spares | Pinged at first | Good over 20 s, % |
| ---: | --- | --- |
| 6 | Two | 97.3, 98.0, 94.6 |
| 6 | All | 98.5, 98.8, 96.1 |
| 10 | Two | 97.4, 98.6, 94.4 |
| 10 | Four | 98.8, 99.2 |
| **10** | **All** | 99.4, 99.3, 96.4 |

In the third draw all of a busy zone's keepers died. Pinging all costs a crowd that wakes together 0.2 points of its worst 5 s, at three and at six times the busy city's rate.
It gained nothing for phones that had a link, so those still ping two first. Each new phone makes four more handshakes, when the boxes have room.

## The client's throttle

A limit lasted 2.5 s after its last cut, though the overload of bug 971 lasts one second. It now holds only until an eighth of a second after the node last said that it was behind.
That time doubles whenever the lag comes back, up to the old 2.5 s.

Sixty real nodes on four cores of a crowded machine were asked 12,000 questions for a second, then 3,000 a second for 4 s, and then 12,000 for 6 s.

| Good, by run | In the second second | In the third | In the last six |
| --- | --- | --- | --- |
| The limit of 0.8.0 | 80, 72, 80% | 96.8, 89.1, 94.8% | 90, 73, 54% |
| **It ends with the lag** | 79, 85% | 98.5, 99.6% | 76, 85% |
| And lag that returns after a lift cuts nothing | 90, 83% | 99.6, 97.8% | 76, 66% |

The runs vary too much to show any change under a lasting overload. The last row was not taken.

**What failed.** Letting the limit itself grow back within that time. It then grew between any two reports of lag, and a node that stayed starved was sent 86 questions of 100.

## Buffers

Linux charges a packet 832, 1,280 or 2,304 bytes by its size, with steps at 198 and 646 bytes. The callers' buffer was sized for the smallest, and cut to a quarter at the first question.
It now has room for 1,024 resumptions. The simulator uses the same two functions.
