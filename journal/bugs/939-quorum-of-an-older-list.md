# 939. Boxes that go back to an older list vouch without the rest

**Status:** partly fixed

**Found by:** the assumptions of [the model checker](../../spec/README.md)

**How it showed.** Four boxes grow to ten while one is cut off. Another is restored from a backup that has the old list, and joins that
one. Minutes later they gave a poor answer with no label, though a better offer had a receipt.

**Cause.** The two are over a third of the only list that they know. A hub also forgot old lists by its own clock alone.

**Fix.** A box that has lost its disk completes no quorum until it has been in one: of over a third without such boxes, or of two
thirds with them. No list goes out of use sooner than by the hubs' common clock.

**Cost.** One field in a heartbeat. A side with under two thirds that needs a wiped box for its quorum labels until more boxes return,
or are retired with `--switched-off`.

**What failed.** Having such a box claim that there is a newer list was rejected on paper. When the cut healed, that word would end
every other hub's spell.

**What is left.** Restored boxes may make two thirds of the old list with those that were cut off. They then have the very files and
packets of a network whose list never changed, and there a receipt is due from them. They could give it and yet label, but nothing
that they can see would ever end those labels: any list that they are handed may be stale too. As it is, a zone most of whose keepers
were restored labels for a lease. And boxes that stay cut off for a month look just
like retired ones that were thrown away. To count those for ever would end receipts in any network that has replaced a third of its
boxes.

**Test.** `tests/deposits/test_forgetting.py::test_restored_boxes_do_not_vouch_with_one_that_missed_a_new_list`,
`tests/secure/test_list.py::test_a_clock_that_is_a_month_ahead_of_the_hubs_ends_no_list`. The two that are left are expected to fail in
`tests/known/test_keepers_limits.py`.
