# Tables that no fellow can make whole

These inferences revived erases, and [blank tables](blank-tables.md) have replaced most of them.

## The problem

A table is whole once it has merged a whole fellow, or over half of the zone's sound disks. An empty disk was never sound. So these labelled
every answer for three days, where 0.6.0 needed five minutes: a network on which `init` was not called, one upgraded from 0.6.0, and one whose unpublished map was edited.
They look just like a network whose boxes were all wiped, and that one must label, since its receipts still stand.

## What tells them apart

| Option | Verdict |
| --- | --- |
| Leave them all to the operator | Every upgrade would need one more step, and forgetting it costs three days. |
| Take no deposits until `init` | A wiped network has forgotten `init` too. |
| A disk that has lost nothing is sound | Chosen (`hub/past.py`). |

A box's disk is *intact* if its certificate is the first under that name and has never run, if its memory is an earlier release's, or if it
has moved to a register that it never had. Such a disk holds everything that the box ever confirmed. So it is sound in each zone that it has kept by every list under which a receipt was given.

That is at first every list in use. But an operator may enrol a phone before the last box, and the later boxes are then not on the first list.
So hubs also spread, with their presence, the first list under which a deposit was taken. After 250 s, when receipts for live offers have lapsed, only lists from that one on count.
A wiped box says that it cannot tell, which stops new boxes from taking an old network for a new one.

| In the simulator, labels end within | |
| --- | ---: |
| No `init`; an upgrade; a new register; a power cut | 135 s |
| No `init`, with each box enrolled on a list of its own | 260 s |

## The operator's word

`hivewise ca lost` signs a new list that names the zones. A statement of its own would have needed its own gossip, file and recovery.

Its danger is that it stays on the list. A box that is wiped or restored next month reads it too, and must not take its loss for the one that was meant.
So it counts only on a box whose present disk had a quorum under an earlier list. No receipt under the statement's list can be older than that disk.

At first a phone that woke afterwards did not deposit again, since no table said that it lacked anything. Real processes showed an unlabelled `unknown`.
A `View` now has the number of the latest loss in the phone's zones, and the phone remembers the last that it has answered.

## Revoked keys

A record's seal is a hash of its zone and its key, so finding the revoked ones takes a hash for each key and zone. A box did that at each start.
Records now travel, and lie on disk, with a checksum of the revocations that they were checked against, and only later ones are hashed (`hub/seals.py`).
A zone still pays in full, once in a run, if a record comes with a checksum that this box has not had.

A phone that is enrolled again gets the one short list that revokes its old key, and shows it to the first three hubs of each run.
Before, the old key's deposits were served, and pooled beside the new ones, until the operator copied the file to a box.

## Left

- A zone whose keepers are all replaced in one step needs the operator's word, though the old keepers hand their records over.
- A new register drops the old one's deposits, and labels do not tell of them. The other choice is three days of labels, or the operator's word, after each edit of an unpublished map.
- The operator's word is also needed after an upgrade in which half of a zone's keepers are wiped, and after a return of every box to an earlier register.
