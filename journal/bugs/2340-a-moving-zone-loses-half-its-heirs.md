# 2340. A moving zone is refused if half of its new keepers lose their disks

**Status:** partly fixed

**Found by:** [the audit of the second stage](../audit-of-stage-2.md)

**How it showed.** Five of 16 real boxes were wiped as a new list went out. Sleepers in 8 zones of 24 were refused, with their deposits on four to eight disks.
In a story, a 15th box takes a zone from all four of its keepers, and two of the new four are wiped before the handover ends. The deposit is then on all eight disks, and is refused. `status` asks for `ca lost`.

**Cause.** A receipt under the new list needs half of the new keepers, and no former one. So the two lost disks alone might have confirmed an erase.
A new keeper therefore waited for over half of its fellows' disks. But it had been running all along, and every such receipt would have waited for it too.

**Fix.** Receipts under earlier lists wait for a former keeper, and later ones for its heir. So one heir is whole once it has merged one former keeper, if both had a quorum across the change.
The former keeper gives the watermark that it left with, its *bequest*. The heir must have had its quorum and its map for 3 s by then, and the former's quorum must last 3 s past the change.
`Standing.succeed` has the rule, and `spec/heirs.py` checks it and each of its clauses.

**Cost.** One number for each zone in a handover's replies. No label, answer or receipt is lost.

**What failed.** To have a receipt need half of the former keepers, while no new one is whole, was rejected on paper. A receipt is due with half of the zone's present keepers, so it would be late whenever the former ones are down.
Merely trusting the former keepers revives the erase of [bug 2342](2342-a-former-keeper-proves-a-deposit.md).

**What is left.** The zone is still refused if half of its heirs lose their disks, and no other heir and former keeper both ran across the change. A box that the change adds does not count, since it has no quorum before.
A zone that does not move fares the same when half of its disks are lost and no keeper has kept running. Each of these steps was played in the simulator.

| Step | Result |
| --- | --- |
| A list with no change, or one more box, or without the wiped boxes | Still refused |
| The earlier keepers are listed again | Served with a label at 30 s, and refused at 230 s. The list between still counts. |
| Waiting, with a lease of 10 minutes | The zone is whole after a lease. The deposits have lapsed by then, and were never served. |
| `ca lost` | Deleted from every disk. The answer returns within 30 s of when its phone next runs. |

No design mends that if the former keepers were out of reach too. Let all keepers but that half be down for 10 s after the change, with two thirds of the list running.
In one run a phone erases then, and its receipt is due. In the other it sleeps. That half then loses its disks, and the others return. Every disk is the same in both runs, and the first forbids the answer.
That does not cover former keepers that ran throughout. Receipts could wait for them for as long as they are heard, which was not built.

**A second reader's verdict.** The two runs do not leave every disk the same in every design. Two thirds of the list ran, and some of those hubs could note that the zone had a receipt while half of its keepers were away.
The argument holds only if they lose their disks too. The expected failure, whose former keepers run throughout, is outside it. The bug stays open.

`spec/heirs.py` runs the shipped `succeed`, `bequest` and `serves`, and reading found no way to break them. It has one former keeper, one heir and one change of list.
So it does not check `has_kept` over several lists, a loss during the move, or how `sync.py` turns ages into times. Keepers that are passed over are left to `Races`.

**Three narrower ways,** weighed on paper against the expected failure. None was built.

| Attempt | Why it fails |
| --- | --- |
| `ca lost` keeps what a former keeper still holds | The two lost disks may have confirmed an erase. A former keeper pulls only every 4 s, so it may lack that. The erased answer would return, as in bug 2342. |
| A former keeper says that the two lost heirs were absent until a third was heard, so that no receipt can have come between | A receipt needs a keeper's disk, and not its presence in any epoch. A keeper that one giver reaches for a moment can save a change, and no former keeper need hear of it. Givers would have to refuse such a keeper, which delays receipts after every restart. |
| The two heirs that kept their disks count as enough | They are half and no more, and the other half can confirm an erase alone. |

So any mend changes when receipts are given. It needs a model with two heirs and a giver, which `spec/heirs.py` is not.

**A second fix: receipts wait for former keepers.** A giver sends each record also to the zone's keepers from before hubs last came or went, and waits for them as for any keeper that it hears.
So a former keeper's table stays whole for as long as its spell lasts, and its bequest is the present. One heir that merges it is whole, however late that heir starts.
A former keeper that has handed over, or whose spell has ended, replies that it has *released* the zone, and that giver asks it no more. No second heir need be modelled, since no heir's disk is relied on.
`Heirs` holds with the new steps, in 110,051, 134,772 and 750,711 states, and fails if a receipt does not wait, or if a keeper speaks after its release.

It costs one more message from each giver to each former keeper of a moved zone, and a copy of each record while the handover lasts. A former keeper that is switched off counts as an absent keeper until hubs next come or go:
a giver must have listened for 6 s before it gives a receipt in that zone. Of the first 120 schedules with 5 to 12 boxes and a change of list, none broke a promise with it.

A way that needs no giver to wait was weighed on paper. A former keeper could say which heirs it never heard, if no heir confirmed anything until two thirds had heard it. That delays receipts after every wipe, and fails if all heirs start together.

**What is still left.** The zone is refused if half of its heirs lose their disks before any is whole, and no former keeper has kept its quorum since the change, or hubs came or went again meanwhile. One list that adds several boxes one by one counts as several changes.
To wait for the keepers of more lists would have each giver work out all of them for every zone, and was not built.

**Test.** `tests/deposits/test_heirs.py`. What is left is expected to fail in `tests/known/test_moving_zones.py`.
