# 939. Boxes that go back to an older list vouch without the rest

**Status:** partly fixed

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

**What is left.** Restored boxes may make two thirds of the old list together with one that kept its disk, and has been cut off since before the list changed. That box may wait out a lease. It has the very files and
packets of a network whose list never changed, and whose other boxes were restored. Only ending all waiting would mend that, and then any zone that lost half of its disks would label until the operator acted.
A phone that has heard of a later, short list with fewer boxes brings it to them.

**A second reader's verdict.** The two networks do look alike to that box, but this is no proof of a limit, since the entry names a design that is safe. Ending all waiting would cost only labels,
as it already does where every disk is lost. It has not been built or measured, so the bug stays open.

**Test.** `tests/deposits/test_forgetting.py::test_restored_boxes_do_not_vouch_with_one_that_missed_a_new_list`, `tests/deposits/test_lost_disks.py::test_restored_boxes_do_not_vouch_by_a_list_that_has_been_replaced`
and `test_boxes_that_never_heard_of_their_retirement_go_on_counting`. What is left is expected to fail in `tests/known/test_keepers_limits.py`.
