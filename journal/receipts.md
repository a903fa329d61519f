# Receipts, watermarks and labels, when keepers answer for sleepers

## The problem

A sleeping phone cannot tell a new keeper what it knows, nor learn that its erase went astray. The
rule of 0.6.0 rests on both: it waits 130 s or 296 s, and running experts refill the tables. The
design for deposits joins four things that had been reasoned about only apart:

- a watermark for each zone's table, with receipts at two thirds of the list and vouching at over a third;
- 0.6.0's whole definition of a missing label, (a) and (b), with (c) for receipts and (d) for what an asker was given;
- no old or empty disk revives an erase, and a side that cannot vouch stops serving sleepers after 3 minutes;
- clocks that are wrong or reset, and lists that change.

## How it was checked

First in a random timed model of one zone, with 2 to 16 boxes and 400 one-second ticks a run. It has
crashes, pauses, wipes, restores, partitions, boxes that pass heartbeats but no data, new lists,
a reset clock, erases, and an asker. With only the fractions changed from quarters to thirds, the watermark
held in 4,000 runs and 515,038 receipts. The rule below, with claims for (a), (b), (c), erases and
leases, held in 5,000 runs and 430,213 receipts. That model was a throw-away, and is not in the repository.

Then exhaustively, in `spec/`, on the shipped `routing/rule.py` and `clock.py`. `python -m spec --without CLAUSE`
prints the counterexample for each clause. Neither model has (d): the asker simply remembers what it was given (`asking.py`).

## The rule that holds

`rule.py` states it. The combination is sound, but only with these additions, which the design did not have.

| Addition | The counterexample without it |
| --- | --- |
| **A watermark is never kept on disk.** After a start a keeper serves no sleeper until it is whole again. | A keeper is cut off, an erase has its receipt, and the keeper restarts. Its watermark is 20 s old, so it serves the erased answer. |
| **A hub listens for 5 s before its first receipt,** and again whenever it regains two thirds. | With 3 s: the giver restarts, a keeper is out of touch for 2 s, and word of its return is 2 s late. Its spell never broke, and the receipt leaves it out. |
| **The asker names the hubs that it relied on,** and the keeper checks its own contact with each. | The asker and an expert spend 10 s with a hub on another side. Back on the keeper's side, the asker has had no gap. |
| **An active asker still pings the missing hubs.** "Any hub that hears two thirds is enough" is false under `block`. | The asker reaches both a hub with two thirds and a box that is cut off from the others. The expert reaches only that box. |
| **The asker's disk says "in doubt" while it has witnesses,** and not only after a gap. | As two rows above, and then the asker restarts. |
| **A keeper that is new to a zone is young, like a hub that has started.** So is one that was too busy to take changes. | An expert with no receipt gave its offer to earlier keepers, and has left the side. |
| **A phone with no receipt stays in touch,** and gives its change to each new side at once. | The random model, with the study's retry every 30 s. |
| **Disks are dated by a clock that the hubs share.** Wall clocks count only if most keepers agree. | A box is down while its clock is put back, and serves past the lease. Put forward, it drops deposits whose receipts still last. |

## What could go

- **The watermark need not wait for merges.** A whole keeper is awaited by every receipt, so its watermark is just
  when it last heard a third. Merging only makes a table whole, and repairs it. So a stalled fellow labels nothing.
- **Old keepers need not be fellows after a new list.** It is enough that no spell goes on, and no receipt is given, under an outdated
  list. The price: a zone whose keepers are *all* replaced at once is labelled for a lease. So let a list at most double at a time.
- **A hub's short absences are not added up.** Any absence that presence notices, 3 s, is a break. 0.6.0 could not afford that, since a break labelled
  the city. Here a young hub is only routed around. That removes suspects, flapping, wariness and introductions.
- **No trouble is city-wide,** except hubs with another map or protocol.

The rule is about 240 lines, where 0.6.0's `routing/labels.py` has 574.

## Two limits, where the promise asks for more than any rule can know

The promise lets keepers trust their clocks, and trust that no disk image was rolled back, "only after all of a zone's keepers were down at once".
Keepers cannot tell a fellow that is down from one that is cut off. So they trust their clocks **whenever no neighbouring hub has kept running**,
and their disks **whenever no fellow in reach is whole**.

1. Of four keepers, A and B have an erase. A is cut off, and B's whole image is rolled back. If C and D have also lost their spells, B, C and D rebuild without it.
2. Three of four restart with clocks that were reset alike, while the fourth is cut off, and so is every other hub that kept running.

The only other choice is to wait for every keeper. One dead box would then keep a zone labelled, and its sleepers unheard, for three days after each power cut.

Nothing narrower will do. Take a run in which all four lose power and A never returns, and another in which A is cut off as the others lose power.
B, C and D have the same disks, clocks and packets in both. The promise lets them trust those in the first run and not in the second, so a rule
that keeps it to the letter trusts them in neither. Even waiting for all is not enough: if A and B restart while C is cut off, C can never tell
whether they gave a receipt meanwhile and were then rolled back. Every restart of two boxes in three would cost three days.

Clocks were at first trusted whenever no *fellow* had kept running. A keeper now asks any neighbour that has, which up to 128 hubs is every hub.
So a district whose boxes all come back with one wrong time is put right by the rest of the city, which is more than the promise asks.

## What the first router's stories found

Each of these was a poor answer with no label, once those stories were told through this rule.

| Hole | Mended by |
| --- | --- |
| An asker caught moments of contact between cuts of 2.5 s, which an expert beside it missed | Its silences within one grace add up, as they did in 0.6.0. |
| A home that had been away carried a live ask, and so relayed the query | It is a witness too. |
| A live expert's answer was better than its record, and the keeper later went by the record | The better of the two counts. |
| A question came while the node was paused or down, so the phone did not know that it had asked | It is told on waking, and a restart counts as a question. |
| A new phone had met only a wiped box on an island, and called itself ready | It needs a roster with a quorum, and tries other seeds. |
| A busy hub kept out an expert that could reach no other, and labelled only its own zones | After about 5 s it marks every keeper, on lists of up to 100. This was first put down as a limit, wrongly: 0.6.0 labelled. |
| The refusal `unknown` lost its `vouched_by` on the way to the app, so the asker was held to its whole past | It keeps it. |
| The first box, enrolled before the others, took itself for the whole network | A phone hands it the list from its credentials. |

## Wrong guesses

- That a keeper could throw its old disk away on meeting a whole fellow, and so need no clock. A rebuild from disks still needs one.
- That leases could be stamped in the shared clock. Each correction of that clock would then lapse or prolong every lease. Durations on the wire confine an error to disks that were dated meanwhile.
- The first `Tables` model broke under new lists, twice. Both times it had forgotten that the hubs which make up a third also carry the list.
- That a witness must have been with the keeper for all of the two minutes. It need be so only while the asker relied on it. In the first two minutes of a `blackout`, that cut such labels from 5,293 to 236.
- That a flag on the asker's disk is enough. Each cold start began the two minutes again, so an app that never ran for that long labelled for ever. The flag is now dated by the shared clock. That step has a story, but is not in `spec/`.
