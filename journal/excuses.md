# What a random schedule may still break

## The problem

The schedules' judge had gained an excuse after each failing sweep, and most were wider than any argument for them. `lab check` only warned
of late offers, late starts and a central index. So CI passed partly by looking away.

`lab check` now fails a run for each of those, and excuses nothing. A schedule counts a breach under one of the eight limits below, by name, and fails for any other.

## What was taken back

| Excuse | What it had hidden |
| --- | --- |
| Heavy loss, for labels, receipts and changes | Late receipts in 4 of 234 schedules with `--deposit-s 0` (24000 to 24299, up to 20 boxes). Loss *can* take every packet, but nothing showed that it had. |
| A stall, for receipts and starts | Late starts in 7 of the first 174 with `--sleep`, all gone once the lab stopped looking for `ready` only in the millisecond for which a starved node ran. `24134 --deposit-s 0` is a real one. |
| A phone that ran for under 2 s, or reached no founding box, for outdated answers | A restored phone that is alone with a new box (`22245 --sleep`, [bug 917](bugs/917-replaced-answers-served.md)) |
| A device pooled twice within 2 s of its wipe | Nothing, since [bug 930](bugs/930-wiped-phone-is-pooled-twice.md) was fixed |
| `unexplained_ask` in a surge and for 20 s after | Nothing. Keepers now record the asks that they make for their copies, and each explains only a repeat of its own zone and moment. |
| `central_index`, always | Stand-ins on a small side, in 3 of the 60 schedules from 20000 ([bug 1080](bugs/1080-stand-ins-are-a-central-index.md)) |
| A change's 10 s began only 15 s after the last fault, and anew at a hub's restart | Nothing more. They now also run while a device with no receipt runs beside the hub, and for a hub that is back beside a keeper that was told. One that was only paused may still label an old answer, as it may after a receipt. |
| A box that a phone has not heard of, though the phone can be dialled | Nothing yet |
| A late start with a seed in reach for up to 5 s | Nothing yet |

Three loosenings stay because the promises say so. A change's 10 s count from when a *hub* learns of it, so a phone with no box in reach starts none (`a436d378`).
They count *on that side*, so a reply is judged by the hub that made it (`7ad242ee`). And a receipt counts for labels only if the zone's disks were not declared lost, so
the audit waits for the new one (`0ac0883a`).

## The limits

A network that refused every question would keep nearly every promise. So each proof assumes what the product is for: that an answerable question
is answered when all is calm, that sleepers' deposits are served, and that answers are chosen by confidence. A phone behind a NAT takes packets only from an address to which it has sent one.

Three of them need a time in which two nodes can surely talk. They take 1 s, as the checker does for "at once": a handshake, a message and a resend.
The proofs show only that *some* contact is too short. That figure is a judgement. A second reader, who wrote none of the proofs, has checked them.

### 1. A box that a phone has not heard of (86)

A box is added or moves. A phone behind a NAT has not since been in reach, even for an instant, of any hub that could know the address. It cannot send to that box, so nor can the box to it.
Every node then has the same inputs as if the two were blocked, and acts alike. **Excused:** what is no breach with that block supposed, until that instant.
A phone that gets back files from before the box was added [has not heard of it either](bugs/917-replaced-answers-served.md). That excuses only old answers.

### 2. Phones with nobody to dial (84)

A side has only phones behind NATs, which give each destination its own port. Neither of two phones can learn the port that the other's NAT would open for it, so no packet passes.
Each has the inputs of a phone that is alone, and that one's own answer is the best. **Excused:** answers that would not be poor if each were alone. No label is.

### 3. A new device with no seed in reach (79)

A new or wiped device knows only its seeds. If it reaches none, or only wiped ones that know too few boxes, it cannot tell whether it is alone or in reach of other boxes.
If it says that it is ready, then in the second case its next offer counts for labels, and no hub can hear of it. If it does not, its start is late. So any design breaks a promise in one of the two runs,
and ours chooses the late start over a missing label. **Excused:** a start with no such seed in reach for 1 s of its first 5, if it is ready within 5 s of having one.

Files that were saved before a device had reached a seed know no more than a new device does, so their restore counts as a wipe (954933). A wiped seed knows too few boxes until its side first meets
another box, however many cuts that takes (952732, 956665). The proof covers both, but the judge had looked at one cut at a time, and at no restore.

### 4. A new list that two thirds of the old one have not heard of

Boxes that have not heard of a new list have the same inputs as if there were none. If they are over a third of the old list, they may be all that runs, and must serve sleepers.
A receipt by the new list alone would then be followed by an erased answer. So it is late, or it is false. [More](late-receipts.md#two-limits).
**Excused:** a receipt that is not due by the old list, until the box that was given the new one is with two thirds of both.

### 5. A change that had no way to the hub (968)

In run A a phone is cut off, and erases its trips. In run B it falls asleep at the moment of the cut, with no warning. No packet of it reaches the hub's side in either, so the hub replies alike.
In B it must give the deposit, which is the most confident. In A that is superseded, counts as nothing, and can make a stable period poor.
`tests/deposits/test_twins.py` plays both, and finds every message of every other node the same.

**Excused:** a superseded answer, in the count of one in 1,000 and in its period, if no chain of hubs could have brought the change to its hub 10 s earlier. Any two that run in reach for 1 s
pass it on, whether or not they keep the zone, and a hub forgets only with its disk. Other poor answers of the period are judged among the rest.

### 6. Too few boxes on a side to share the offers (1080)

Deposits are kept by listed hubs, and a query cannot search for a live expert within 8 hops. So the k boxes of a side must between them hold all that is offered there,
and one holds at least 1/k of it. The bound is a half, or 20/N. They cannot know how much is offered beyond the cut, which may be nothing.
**Excused:** a box that was on a side with 1/k at or over the bound, within the last 10 s. At the bound itself, only a split to the very context would do.

### 7. Offers that lie in one box's listed zones (1080)

The contract has the signed list say who keeps each zone, and the authority that signs it sees no offers. With more zones than boxes, some box keeps several.
Riders may know only the roads of those zones, and that box then holds all that is on offer. So under any list some offers break the bound, and a few contexts often do: 24 of them among 263 boxes allow each under two.
**Excused:** a box whose listed zones alone are over the bound, if they are no more than that share of the map's zones, and all else that it holds is within the bound.

### 8. A node that is paused again and again (1117)

The simulator starves a node by pausing it, and letting it run for 1 ms at a time. In the contract a paused node is not running. A receipt is due only once the device, two thirds of the hubs
and half of the keepers have all run for 10 s, and `lab check` begins a start's 5 s anew after a pause. A starved seed is never in reach for the second that the third limit needs.
**Excused:** a late start or receipt that is none with those pauses among the events. Labels, answers and changes are still judged as if the node had run throughout.
