# Lost disks that guess nothing

## The problem

A review of 0.8.0 traced most of its missing labels and revived erases to two habits. A disk that had lost its past guessed at it (bugs 618, 801, 802, 939, 1211, 1401), and a box that
had been away was taken for dead (726, 939). Each bug's entry had a proof that no box could tell the two cases apart. The proofs were right, but each assumed that the operator's commands stayed as they were.

## A loss names its disks

Each disk already had a random name, which fellows use to notice a rollback. That is now its *epoch*, and it is drawn anew after any damage. `ca lost` signs the epochs that `fleet` showed.
A named disk is older than the loss, so it has all that it confirmed since. No clock and no order of arrival comes into it.

| Guess that was deleted | Mends | Costs |
| --- | --- | --- |
| A quorum before a loss shows that the loss is about this disk | 1211, 1401 | `ca lost` needs a file from `fleet`. The list grows by 9 bytes for each box that lacks a zone. |
| Disks that look new may begin a zone | 618, 801 | A network with no `init` labels until it gets one, where it took 130 s. Until then it serves no phone that has slept for 3 minutes, and a new phone's `shared_until` is set for its first minute. |
| A lost disk may wait out its own lease | 802, most of 939 | A zone that loses every disk labels until `ca lost`, where it took a lease, or 250 s with deposits off. |
| Another map's disk is new if it never had deposits | Nothing by itself | With deposits off, a new register labels for 250 s, where it took 135. |

The network's "first list" went with them, from the heartbeats and from each record's path.

**Wrong guesses.**

- The first version kept a set of named disks, and used it only to begin a zone. `Pasts` broke it in four events: a box that was installed again after the loss counted as blank beside a named, sound one.
  Now the loss sets every disk's claim in its zones.
- The second let that claim count in handovers too. A loss that was signed before two new boxes ran then kept them from inheriting, and cost the sleepers' deposits. Heirs now go by their own claim.
- A wiped box that kept no zone counted as caught up. When a list gave it one, it waited out its own lease and vouched. Only a whole table counts now.
- A patch that lowered the whole disk's claim when any loss named it was not taken. A later loss of one zone would have made an old loss of all zones count.
- Keeping a network with no `init` whole, and only labelled, was weighed on paper. It needs a mark that follows each table through merges and restarts, which is a new rule in place of an old guess.

[Origins](origins.md) now matter only after a second, mistaken `init`. They stay, since that mistake is easy to make, and would otherwise revive erases.

## Time ends no list for boxes

After 31 days a list is closed for phones only. Boxes count it until a later one is settled. Only boxes know when that is, so the authority cannot free a retired box's seat by the calendar.
`ca publish --fleet` records the settled list in the signed one. That is a fact which boxes reported, and not the operator's guess, so it is safe during a cut. It costs one command for each round of retirements,
and the authority warns if it is a month overdue. `--keep-seat` is gone, and `--switched-off` stays as [bug 1600](bugs/1600-switched-off-but-only-cut-off.md).

An authority with no phone used to forget a retired box at once. That was the same guess, and is gone. It still forgets the shorter lists while boxes are only added, or a new city would begin with thousands of them.

## Phones remember a retirement

Six schedules had late receipts after boxes were wiped or restored (1025, 1210): 20854, 951085, 952547, 954013, 954366 and 954453.

| Design | Pass |
| --- | --- |
| 0.8.0 | 0 |
| A phone gives back the number of the last settled list, for its own receipts | 1 |
| It also gives back the list, if that is short and has lost a box | 4 |
| A box also takes that word for its own live offers | 5 |

The wrong guess was that the boxes lacked only the number. Most had gone back to the old list itself. In 954366 the late receipts fell from 60 to 2. The first of those is a phone that was restored too, which is left of [bug 1210](bugs/1210-retired-boxes-count-again.md).
Believing any phone for every phone's receipts would have been simpler, but one lie during a cut could then revive another rider's erase. A box that no informed phone calls still gets no receipt for its own offers.

## What `init` waives

`init` excused every break up to 7 s after it, though busy hubs were still keeping phones out (903, perhaps 937). The runs below have 80 phones and no box (`no-fog`, 100 questions a second for 15 s), simulated on slow processors.
Play begins 2 s after `init`.

| Labels are waived | At 2 to 2.5% of a core, `init` after 20 s | At 10%, after 2 s |
| --- | --- | --- |
| At once, as in 0.8.0 | 7 of 8 runs had missing labels | Not run |
| After 10 s in which no hub kept anyone waiting for seconds | 0 of 7 | 1 of 1 |
| The same, counting each long wait for the processor | Not run | 1 of 2 |
| The same, counting each caller that a hub under 10 s old turns away | 0 of 20 | 0 of 2 |

The last is built. In the slow runs every answer was labelled, against 77 to 97% before. At full speed, 0.07% were labelled both before and after, and the network took 38 s to settle where it had taken 31.
Deleting the waiver would label every demo's first 130 s. Counting every lag of 20 ms was rejected on paper, since any real process has those as it starts.

Calm holds for good from 10 s after `init`, since later trouble is labelled by the usual rule. A hub does not call itself settled while it waits, so the lab needs no switch.
A phone that is too slow to call any hub is still invisible, as it is in an old network (85).

## Large steps

Former keepers hold their tables until heirs have them, so no step loses data unless a retired box is switched off early. `fleet` now lists those boxes. `ca retire` refuses a step that leaves a zone none of its keepers,
and names boxes to leave for later. It also refuses to wind or unwind more zones than one box can: from 40 boxes to a few, most zones got new keepers although an old one stayed listed. Growth is not refused. Boxes are enrolled one at a time, and an offline authority cannot see when a list reaches them.
