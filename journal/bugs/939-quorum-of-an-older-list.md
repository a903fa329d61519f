# 939. Boxes that go back to an older list vouch without the rest

**Status:** fixed

**Found by:** the assumptions of [the model checker](../../spec/README.md)

**How it showed.** Four boxes grow to ten while one is cut off. Another is restored from a backup that has the old list, and joins that
one. Minutes later they gave a poor answer with no label, though a better offer had a receipt.

**Cause.** The two are over a third of the only list that they know. A hub also forgot old lists by its own clock alone.

**Fix.** A box that has lost its disk completes no quorum until it has been in one: of over a third without such boxes, or of two
thirds with them. No list goes out of use sooner than by the hubs' common clock.

Since 0.9.0 restored boxes alone never vouch until the operator names them, and time ends no list for boxes. See [Named disks](../named-disks.md).

**Cost.** One field in a heartbeat. A side with under two thirds that needs a wiped box for its quorum labels until more boxes return,
or are retired with `--switched-off`.

**What failed.** Having such a box claim that there is a newer list was rejected on paper. When the cut healed, that word would end
every other hub's spell.

**The last part.** Restored boxes could still make two thirds of the old list with one that kept its disk, and had been cut off since before the list changed. That box then waited out a lease.
It has the very files and packets of a network whose list never changed, and whose other boxes were restored. So both must label.
A quorum that needs boxes with lost disks now waits out no lease, and counts no majority of disks. Such a box stays marked, through restarts too, until it has a whole table or a quorum that needs none of its kind.

That costs labels only where at most a third of the boxes run with their disks. Those zones wait for `ca lost`, where they took a lease, or seconds if over half of their keepers had disks.
The command then drops their sleepers' deposits until each phone next runs. The second case needs at least 9 boxes.

The first version also kept that mark on a box that is merely unsure of being new. A handover to such boxes then never ended. One whose earlier disk no fellow knows of now loses it at its first quorum.

Ending all waiting would have labelled every zone that lost half of its disks. It would not have been enough either: among 9 boxes, three stale keepers of four made a table whole with no wait.
Phones' memory of lists was not taken further, since no informed phone need be on that side. [Bug 1861](1861-older-list-among-many-boxes.md) has what is left on long lists.

**Test.** `tests/deposits/test_forgetting.py::test_restored_boxes_do_not_vouch_with_one_that_missed_a_new_list`, `test_a_box_that_missed_a_new_list_waits_out_no_lease_beside_restored_ones`
and `test_most_of_a_zones_keepers_do_not_vouch_by_an_old_list_beside_restored_boxes`. Also `tests/deposits/test_lost_disks.py::test_restored_boxes_do_not_vouch_by_a_list_that_has_been_replaced`
and `test_boxes_that_never_heard_of_their_retirement_go_on_counting`.
