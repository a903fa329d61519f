# Labels for a phone that can end no handshake

## The problem

A phone's offer counts 10 s after it is made, however slow or lossy its path. Until now a hub learned of it only over a link, which takes three round trips or more:
a ping, a handshake, a check-in. A dial lasts 3 s, so with 1.5 s each way none ended, and every label was missing ([bug 1920](bugs/1920-other-delays-that-keep-a-phone-out.md)).
With 60% lost at both ends, 17 stories of 1,000 missed one too ([bug 967](bugs/967-late-receipts.md)).
A nudge gets through such paths. But it names no zone and anyone can forge it, so only a box that was itself slow or shut acted on one.

## The rule

A stranded phone sends its zones in one packet, sealed by a ticket. That needs no reply and no state, outlasts the box's restart, and is as private as a deposit.
A box that has had a phone's pleas for 2.75 s has the keepers of those zones label. `spec/apart.py` checks that step as `Pleadings`.
A plea is *urgent* from 2 to 8 s after a change that no keeper has. If some hub answers the phone's pings, it is so only from 4.25 s on.
One such has its keepers label at once, as for a backlog, until about 8 s after the last.

The phone below reaches one box only. Each cell is the longest delay each way at which no story missed a label, of those tried from 0.3 to 7 s.
Without urgent pleas the first two rows were 4 s and 1.5 s. The second was 2.5 s until those also went through silent boxes that have given no ticket, which needs a phone with at most nine tickets.

| The delay is at | Before | Now | What is labelled |
| --- | ---: | ---: | --- |
| The phone | 0.7 s | 6 s | Its zones |
| The phone, which has no ticket for that box | Under 0.3 s | 6 s | Its zones |
| The box | 2 s | 3 s | Every zone |
| The box, which has just restarted | 0.7 s | 2.5 s | Every zone |

| The phone and four of five boxes lose 60% | Missing labels in 1,000 stories |
| --- | ---: |
| Before | 17 |
| Pleas count after 2 s | 0 |
| After 2.75 or 3 s | 1 |
| The same, with one a second to hubs that are silent | 5 |
| The same, but only while all are silent | 0, and 3 after other changes had moved the draws |
| **With urgent pleas** | 0 |

## What it costs

- A phone that gets in only after 5 s has its own zones labelled for 130 s, which is needless if it is in time. That begins at about 1.2 s each way, or 0.5 s with no ticket.
  With a wait of 2 s it began at 0.7 s, and with 3 s one story of four missed its label at a delay of 3 s.
- A cut that ends within 8 s of a change may let an urgent plea through. That phone's changed zones are then labelled for 7.5 s, or for 130 s if a box leaves or starts meanwhile.
  It happened in 6 of 40 stories with cuts of 2 to 7 s, and in none of 30 with cuts of 1, 9 or 30 s. No answer is withheld.
- A phone that can send but not hear has its own zones labelled after each change. No hub can tell it from one whose replies are slow.
- A phone that is cut off with a change sends up to 12 more packets a second, for 6 s. Twice as many broke its limit of packets. It sends none to hubs that have turned it away as busy ([bug 2840](bugs/2840-a-phone-that-was-lately-strained-sends-no-pleas.md)), except for a few on a long list ([bug 2583](bugs/2583-a-busy-box-among-many.md)).
- A box passes a sealed packet on to a listed box for anyone, at the same size. Whoever has seen a plea can repeat it, and so keep that phone's zones labelled while its ticket lasts.

The 18 small triggers came back, with an early form of this. With the last, 60 schedules of up to 12 boxes from 20300 broke no promise.

## What failed

| Attempt | Result |
| --- | --- |
| Put the plea in a dial's first packet, and void it when the handshake ends | It mended a phone's own delay among up to 11 boxes. But a restarted box takes no such packet, each one opens a session, and a dial that is under way blocks the next. |
| Have a slow box plead with the others in the same way | Only the end that dialled has a ticket, and the first box has dialled nobody. It uses its open links, or else nudges. |
| Name the zones by a Bloom filter, and mark every keeper | Rejected on paper. A few dozen pleading phones would fill the filter, and label a whole city. |
| Make no dial brief while a change waits | A phone with no ticket then got in at 0.7 s each way, but not if one dial had already failed. Passing the plea on covers both, so it was taken out. |
| Have any box that hears no other pass a plea on at once | A box that woke from a pause of 3 s read a plea that had waited, before any heartbeat, and had that phone's zones labelled for 130 s. For an epoch after a stall it now passes on only pleas that keep coming. |
| Count every missing box's nudges, and pass pleas on to any box | A revoked box that was left running kept every answer labelled, in both ways. A box that is refused now counts for nothing, and no plea is sealed for a side that gets the phone's deposits. |
| Count only pleas, and not the nudges between them | On seed 113 the one box that was well had a plea, lost the next six, and had two nudges meanwhile. For 5 s after a plea, a nudge from its address now counts as that plea again. Beginning a giver's quick repeats sooner did not mend that seed. |
| Count the 2 s from when the phone was stranded | An idle phone counts that from when it last ran. If that was 2 to 3 s before a change, it pleaded at once, and a sound network labelled its zones. |
| Make every plea in those 8 s urgent | A phone that got in at a slow box after 4 s, which is in time, had its zones labelled. To wait 4.25 s in every case lost all the gain for long delays. |
| Have a box with no link nudge every other at each plea | A slow box that had restarted then missed no label at 2.5 s, against 1.5 s. It was left out: each plea would cost up to 100 packets, and a box that is merely slow to link could have every zone labelled. Nudging only those that have answered, once a second, [gains as much](bugs/2620-a-copy-outlasts-the-grace.md). |
| Let any box act on nudges that last | Rejected on paper. One phone on a poor link, or any stranger, would label the whole network. |
