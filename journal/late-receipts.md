# Receipts across blocks, and through changes of the list

## The problem

A receipt is due once a phone has reached two thirds of the listed hubs for 10 s. In 25 of 160 random schedules
(20000 to 20199, up to 20 boxes) some came later than that, or never. Retiring over a third of the boxes stopped them for a month.

## The causes, and what was built

| Cause | Options | Chosen |
| --- | --- | --- |
| The phone reaches two thirds, but no hub does | The phone counts the hubs itself. Or it relays heartbeats. Or it carries sealed notes between its entries. | The notes (`carrying.py`, `hub/gathering.py`). Counting would freeze the rule into every old app, and relayed heartbeats would join sides that cannot serve each other's questions. |
| Two thirds were counted on every list of the last 31 days | Retired boxes go on voting. Or an old list stops counting once it can have no quorum. | The second (`rule.Succession`). A retired box is soon switched off, and its vote goes with it. |
| A keeper sends heartbeats but confirms nothing, through loss or flapping | Resend faster. Or end that keeper's spell, and go on without it. | The second. Word that it is *passed over* travels with the presence bits, so it hears that or loses its quorum. No rate of resends gives a bound. |
| A keeper stops just after it has taken a record, which the phone then sends again, and a cut follows (storm 48) | Wait until that keeper counts as silent, 3 s after its last reply. Or only until the new batch is 0.75 s late. | The second. The keeper had the earlier record, so the wait only spares a needless receipt, and by 3 s the giver had lost its two thirds. |
| A keeper dies, and then the entry that waited for it (20333) | Wait less for the dead. Or tell the next entry who had the record. | The second: the phone keeps a `Tally`. The receipt is for the earlier record, which the dead entry had. Without the wait, the model finds a keeper that stays whole. |
| A keeper's disk is full | | It says after 1 s that it has the record in memory. That is all that a receipt needs of it, if half have it on disk. |

The options that lost were argued, and not built. A keeper is passed over only while a whole fellow has the record, or all of them do ([bug 967](bugs/967-late-receipts.md) has the later causes). Otherwise the
one whole keeper of a zone could be thrown out while it is busy filling a wiped one, and the zone would be labelled for a lease.

The parts were measured only together. Of 306 fresh schedules with up to 15 boxes (21000 to 21399), 13 had late receipts under the first limit below,
3 under the second, and none had any other.

## Two limits

**A new list that two thirds of the old one have not heard of.** Four boxes are cut in half, and the operator retires one half, telling only the other.
The told half is now the whole list, so its receipts are due. The other half has the same packets as if two boxes had died. If it goes on serving sleepers,
it serves an erase that has a receipt. If it stops, it must stop whenever two of four are dead. Adding eight boxes that none of the four can hear gives
the same dilemma with no sign of trouble at all, so only a network that never serves a deposit escapes it. Receipts therefore wait until two thirds of the old list
have met the new one, or until the operator says `--switched-off`.

**Heavy loss, and a starved process.** At 60% loss a phone's packets may all be lost for 10 s, as in [bug 85](bugs/85-labels-assumed-away.md).

`lab check` reports both. A schedule puts a late receipt down to them only if it would not have been due by the older list, or with the lossy device cut off (`lab/sim/lateness.py`).

The checker changed in one way. It took the list that stood at the start of the 10 s. It now wants two thirds of each list that stood during them,
and looks again 10 s after each new list.

## What failed

- **A receipt at once when every keeper has the record.** It rested on two thirds that were heard in the last 2 s, which could be of the list before. A story with the cut above caught it. The list must now be settled too.
- **Waiting a second before each poll.** A phone resends when it finds another side, which began the wait again. Schedule 20041 was late by 0.16 s.
- **Wrong guess:** that receipts which were late at exactly 10 s were slow. They had come 14 s earlier. On a simulated processor the router's clock runs ahead of the recorder's, so they seemed to be for a deposit from 20 ms before the offer.
