# Phones at rest, and which side they are on

## The radio

In `asleep` (1,000 devices, 50 questions a second, 600 s, mobile links, one run) the radio is on for 7.0% of the time. The aim was 6%.
The earlier 8.2% was from a run of 300 s, in which the radios' tails after settling weigh twice as much. So the two figures show little or no gain.

By arithmetic, two promises account for nearly all of it:

| Cause | Share of the time | Why it stays |
| --- | ---: | --- |
| A glance of 30 s every 11 minutes, and the radio's tail of 10 s | 5.7% | An asker answers for where it has been until 30 s after its last question, so it checks in until it is frozen. |
| A check-in in each background run, every 15 minutes | 1.1% | A deposit that all its keepers have lost must come back when its phone next runs. |

Checking in only after 6 s of running would remove the second row. It was written, and taken out when the story of a lost deposit failed.

## Bytes at rest

`python -m bench.network.idle --hubs 4 --phones 12`, for a running phone with deposits:

| | MB a day |
| --- | ---: |
| Resume a link for each check-in | 1.66 |
| Keep the link for the next check-in | 0.41 |

A question still drops a link that has been quiet for 15 s, and goes in the first packet of a new one. A hub that has restarted declines that packet, and the
question can be sent again. On the old link it would be lost, since the hub's word that it has no such session can be forged.

On real processes a thawed phone's overdue timer ran before its app's question, and dialled with an empty first packet. A check-in now waits 0.1 s after a sleep.

## An idle phone whose side changes

The kept link also gives the entry an address. When a side has no keeper for one of a phone's zones, the entry nudges it, and it deposits there within 15 s.
If the entry is across the cut, or was wiped, no hub in reach knows the phone. It then learns at its next check-in, within a minute. That is a limit: to learn sooner, every idle
phone would have to keep its radio on.

## Missing hubs on a long list

An asker pinged every missing hub of its roster each 1.5 s, which is ten or more on an ordinary day. With over 100 boxes it need find only a side that has a tenth of
them all, or one to which it has had a link. If a share M is missing, such a side is at least 0.1 / M of the missing. So it pings none at random below a tenth, three at a tenth, and twelve at a quarter.

## The rider who stayed `catching_up`

On 0.6.0, with over a quarter of the boxes away, a phone that asked every 31 to 161 s was labelled for good. It kept its record of contact for each link, and dropped
the link when it rested. The next link began with a copy of its contact with a supermajority, which had a break.

A phone now has one `Whereabouts`, which outlives its links and leaves out idle time. Without two thirds it names the hub that it relied on, and the keeper judges that.
On real nodes, with two of seven boxes dead, phones that asked every 20, 45 and 95 s had all their 26 answers vouched for. `tests/deposits/test_faults.py` has the story with three of seven.

## Among 1,000 boxes

One simulated `rush-hour` of 120 s, with 200 phones. All but five boxes had their observations removed, so that 98% of the answers were deposits, as in a city.
A question took 2.03 hops, and 64 ms at the median and 137 at p99. The aims were 2.2, 60 and 170. The links alone take about 54 ms. A keeper that is not the reserved one must
be pinged, which adds 8 ms, and in so short a run many entries have yet to link to the reserved ones. That share was not measured.
