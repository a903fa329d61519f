# A keeper gives the receipt

## The problem

An entry sent each record to all eight keepers of its zone, and gave the receipt itself. A commute crosses some 33 zones, so each new phone cost its entry dials to many boxes.
And a receipt rests on hearing the zone's keepers, which an entry in [another cell](cells.md) will not.

The *slice* below is 320 simulated boxes on a list of 10,240 seats, with 1.1 questions a second each. `bench.network.slowdown` plays such a slice, though these figures are from an earlier form of it. Each figure is one run.

## The design

The entry keeps each record as an *errand* (`hub/entry/errands.py`), and hands it to one keeper, the *giver* (`giving.py`). That does what the entry did (`receipts.py`).

- **It picks** a keeper that it is already writing to or linked with, and else the one that keeps most of the deposit's zones.
- **It asks** about the record every 0.6 s, or every 2 s once all keepers in reach have it. So a lost receipt, or a giver that has restarted, costs one repeat.
- **It moves on** from a giver that is silent for 1.2 s, or that cannot give receipts while the entry could. It does so once if the record has not spread in 2.5 s. After two givers it gives the receipt itself, since it knows detours and stand-ins.
- **The wait goes with the record,** up to 2 s. The giver marks a keeper 5 s after the entry had the record. The entry marks the zone from then, unless a giver has taken all of the wait over and has spoken within 1.5 s.
  `spec/cells` hands over any wait. But a giver's mark makes a keeper label all its zones for 130 s, and a record that had waited 4.9 s would leave its fellows 0.1 s to reply. The entry's mark is on one zone, and is lifted.
- **Polls and words** pass between the phone and the givers through the entry, and are timed at the giver that polls. A giver knows the phone only by a random ticket, which lasts as long as its link.
- **A giver that is strained** takes first deposits only while its fellows owe it no reply. The entry keeps the rest, and sends only their keys until the giver has time.

| Slice at 5% of a core, with 0.12 phones a second joining at each box | First 10 s | Second | Third | Busy in the second |
| --- | ---: | ---: | ---: | ---: |
| Answered, with entries as givers | 47% | 11% | Not run | 99% |
| **With keepers as givers** | 89% | 94% | 96% | 41% |

An entry had 138 further links in the first case, and 79 in the second. What the rule for strained givers gains alone was not measured.

## Up to 40 boxes the entry is its own giver

Those boxes all have links to each other, so a giver saves no dial, and adds a hop that can fail. It is the same code, without the letters.
With givers forced on every list, 1,230 of 1,233 quick stories went as they did without. The other three count the entry's own batches.
Of 100 fault schedules, three had late receipts, and none broke another promise. One of them has 132 boxes. Another passes with the entry as giver: under a burst of loss, the entry spent 2.5 s on two silent givers.
The third was not compared, nor was 22059, which had two late receipts after every box had crashed, in a run that was cut short. The extra letters on a short list were not counted.

## After a slowdown

All boxes have 4% of a core, and are six times slower for 10 s. With 160 boxes:

| Each on top of the last | Answered in the next 10 s | In the 10 s after |
| --- | ---: | ---: |
| Givers | 32% | 96.9% |
| A strained hub keeps its links to hubs that it misses | 65% | 99.8% |
| Without a quorum it waits up to 10 s for a giver, and does not dial every keeper | 65% | 99.5% |
| It acknowledges a batch once, though its writes seem slow | 66% | 99.8% |
| Not taken: a strained entry holds back all first deposits | 78% | 99.3% |

The third and fourth rows gained no answers, but took the replies to batches from 14 a second to 5. The last left 20 phones waiting where one had been, and a hub that stayed strained would never deliver.

With 320 boxes that was not enough, since questions too must dial. After an overload every keeper labels, and an entry then dialled one after another in search of one that vouches.

| Answered 10 to 20 s after the slowdown, % | Seed 1 | Seed 2 | Seed 3 |
| --- | ---: | ---: | ---: |
| As above | 92.4 | 86.4 | 91.0 |
| Patience follows the slowest recent dial, among other changes | | 76.1 | |
| And a hub that is not steady avoids dials. Not taken. | | 94.5 | |
| **Instead, a slow dial costs more than a label** | 99.1 | 96.1 | 99.5 |

Both together gave seed 2 96.9%. With the last row, the joining phones of the first table leave 95.0, 98.2 and 98.9% answered, and about 70 phones wait for receipts at any time.
A fifth of those answers are labelled, as some boxes stop being steady. That was not traced. Nothing is vouched for in the 20 s after a slowdown, as before.

## One queue, and what was not merged

Entry and giver share one `Outbox`: news first, and one batch under way. The aim was to merge five modules into it, for fewer lines. That was not done, and givers added some 550 lines.
By reading, only `send_queue.py` and the retelling of hearsay are queues at all. `backlogs.py` holds zones to mark, `urgent_change.py` repeats packets, and `delivery.py` remembers which hubs have a batch.
The likeliest saving is to keep one last record for each zone, in place of `Carrying`'s batches and `Depositing._news`.

## What failed, and wrong guesses

- That a hub with no quorum is on a small side. One that has just started, or is slow, only seems so, and then sent everything to stand-ins ([bug 1940](bugs/1940-wiped-boxes-swamp-slow-keepers.md)).
- Every giver answered every poll, and the entry passed each word to all of its givers. One poll then had a phone carry dozens of notes. A word now goes only to the giver that polled.
- That the entry's choice of givers was behind the dials after a slowdown. Preferring linked keepers, or the one that questions go to, and never moving on while lately strained, left the slice at 88 to 90%.
- That a keeper which is late by 0.75 s is lossy. With 0.6 s each way among 32 boxes, a giver sent each keeper eight batches a second, and one box sent 153 packets a second against a ceiling of 150.
  Going by the link's round trip changed nothing, and nor did waiting after a reply that tells nothing new (153 with each). Quick repeats now share about 33 a second among all keepers, which gives 144.

## For several cells

The last resort must become another member of the zone's cell, and so must the giver on a side with no quorum. The entry picks givers by presence, and its marks name no holder yet.
Hearsay still goes from the entry to every keeper. `spec/cells` has not been run with the cap on the wait, which only marks more.
