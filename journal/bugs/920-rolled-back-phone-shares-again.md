# 920. A phone whose disk image is rolled back shares erased trips again

**Status:** partly fixed

**Found by:** the project's own review of 0.7.0

**How it showed.** Its next record outbid the withdrawal. So did that of a phone which restarted before its dead disk had taken any write of an erase.

**Cause.** Its files are the very ones of before the erase, and record numbers came from the clock.

**Fix.** The keepers remember what the disk forgot. After a start, a phone's records in a zone take numbers just above the one on its disk, until one
has a receipt. A later record that it knows nothing of outbids them, so they are never served. The phone then acts as after a restore:
it withdraws from every zone, and shares nothing until `control --share`.

The forgotten run began in the same way, and its erase may have been its first record. So the step above the disk's number falls with the
time since that row's deposit, from 4,096, by 256 for each factor of e. The later start takes the lower number.

If the forgotten run sent records only in zones that the image has no row for, nothing is outbid. Those deposits were served for their lease, even after an erase of everything was confirmed,
as the independent test of these fixes showed. So that erase now sends a [blind withdrawal](../ledger.md) to every zone of the map, once in a run. A suspended phone joins for it.
It is left out in a phone's first run, and once the phone has run for a lease. The zones' rows carry it over a restart.

Since 0.9.0 a start finds that past too. Each zone's first row also renews the phone's lowest zone, its *witness*, and each start asks the keepers for the number there.
The first new zone after any image renews a zone that the image has, or else that zone was withdrawn, and has a higher number anyway. `sync` waits a moment for the reply.
It needs no fixed zone, so no new keeper learns of the phone. It costs one more record when a rider's answers reach a new zone, and a question of about 50 bytes at each start.
The witness's keepers see a renewal out of turn then, but not why.

**Cost.** An erase of everything sends about 50 bytes for each zone, and needs a receipt from each. Offline it has a `shared_until`, even on a phone that recalls no deposit.
Where some box is away, keepers store those withdrawals for a lease. A phone also stops sharing after a rollback that undid no erase, or after it ran on a dead disk, since a number does not say what changed.

**What failed.** As first built, it trusted every row. Release 0.7.0 saved a number only with its receipt, so an upgrade could stop a sound phone's sharing,
as the independent test of these fixes showed. A row now counts only once this release has had a receipt in its zone, and no longer after a run of 0.7.0 or a lost past.

On paper, a step of 1 lets the two runs use one number for different answers, and a random step misses half of the
erases that follow a start. A step that falls evenly over a lease needs so much room that it outbids an erase made within the hour.

**What is left.** No design can tell once the forgotten record has lapsed, which is within a lease: the phone and every box are then as if
it had been switched off. Nor can it while the phone is offline, but it then serves nobody. A box stops sharing when a fellow shows that its disk has taken more writes than it knows of, which took under 3 s in `tests/deposits/test_lost_disks.py`.
It shares for good if no fellow that met the later disk is in reach.
An image in which the phone has no receipted answers has no witness. After that one, a narrower erase, a private area, `share=False` and a suspension still miss the zones that only the forgotten run knew. So does any erase for a zone that is not yet on the phone's map.
Riders give those controls daily, and a sweep at each would leave up to 160,000 withdrawals on a map of 20,000 zones.
The step also misses an erase within 4 s of the image, two starts whose times since the image differ by under 0.4%, and half of the cases in which the image's row had no receipt.

**A sweep at every withdrawal** was tried in the story of the expected failure, among three boxes. It mends that story. The bytes are those of the phone's messages, both ways, until the receipt.

| Zones on the map | One road is withdrawn | With the sweep |
| ---: | --- | --- |
| 64 | 104 bytes, 0.2 s | 5,400 bytes, 0.2 s |
| 2,025 | 104 bytes, 0.2 s | 175,000 bytes, 1.1 s |

That would be 1.7 MB on a map of 20,000 zones, in each run of each phone that gives any control. Each such receipt would also wait for every zone's keepers. It is not shipped, since only a phone whose image was rolled back gains by it.
The witness took its place.

**Why a phone cannot do better after a lease.** Take two pasts from one image. In the first the phone is switched off. In the second it runs, erases a road, gets its receipt, and has the image put back.
In both it starts more than a lease later. Its disk and clock are then the same in both. So are the keepers: promise 3 has them delete withdrawn and lapsed figures, and store no phone's name, and the last record lapsed within the lease.
So the phone gets the same packets, and acts alike. If it shares, the second past shows erased trips. If it does not, every phone that sleeps for three days stops sharing until its rider acts, though the contract has its deposits return when it next runs.

Asking the keepers is what the fix above does, and it ends where their memory does. These ways round it were weighed on paper, and none was built:

| Another witness | Why not |
| --- | --- |
| Keepers keep each alias's last number for a year | It is a record of which phones were in which zones, and keepers that change or lose their disks would still forget. |
| The enrolment service counts each phone's controls | It would learn when riders erase, an offline erase would not reach it, and no phone could share while it is down. |
| A counter in the phone's hardware | Apps have no portable one, and an emulator's goes back with its image. |

So this is a limit of today's promises, and not of every design. The zones that only the forgotten run knew are no part of this proof: a sweep would reach them, at the cost given above.

**A second reader's verdict.** The proof is about phones. For a box it holds only while no fellow that met its later disk is in reach: it is then as if it had been switched off, and must be ready in 5 s.
Nothing covered the time before a fellow tells it. A box now waits up to 2 s for that before it offers anything.

**A second reader's verdict.** The argument holds for the keepers that we have, if the lease is counted from the forgotten run's last record. It is not a proof that the contract forces the fault.
Promise 3 forbids figures and names, but not an alias's number, so the first row of that table is allowed, and would catch most cases. One case is beyond every design: an erase made offline,
with the image put back before any packet is sent. The misses of the step, and the zones of the forgotten run, have no proof. So the bug rightly stays among the known issues.

**A change in a zone that the image has.** A later tester found that only a new zone renewed the witness, so the commonest change left no trace there. A run's first change now renews it too, and the first after each hour.
That costs one more record each time. An image that is taken in a run, within an hour of a change, can still miss the later changes of that hour. An expected failure shows that.

**A longer memory at the keepers** is still not built. With a witness it would need only one number for each phone. But a table becomes whole by waiting out the longest record, and a box takes none for longer than a lease.
So that number needs a store of its own, with its own handover and repair.

The cases that no keeper has seen are now [limit 2081](2081-a-rollback-with-no-witness.md).

**Test.** `tests/deposits/test_rolled_back_images.py`, on simulated and real nodes. What is left has expected failures there and in `tests/store/test_known_limits.py`.
