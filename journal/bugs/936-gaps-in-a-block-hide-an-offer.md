# 936. Brief gaps in a block hide a box's new offer

**Status:** fixed

**Found by:** reasoning about [flapping blocks](../flapping-blocks.md), and since shown in the simulator

**How it showed.** A box with 2,048 changes is blocked from the others, but for one heartbeat now and then. Over 10 s after its better offer, a phone that could reach it
got a poorer answer with no label, in 16 of 64 stories: eight seeds, two roads, and gaps 1.4 to 3.9 s apart.

**Cause.** A keeper labels once an entry says that it has owed it a record for 5 s. But the box forgot what it owed a keeper whenever it stopped hearing it,
while that keeper still heard the box. So the 5 s began again.

**Fix.** A hub with no quorum goes on counting for 10 s after any of its links has come back. None of the 64 lacks a label.

**Cost.** A box that flaps, and has changes that cannot cross, makes their keepers label. A plain cut still labels nothing.

**What failed.** Repeating one packet's worth with no back-off, which was built for [bug 967](967-late-receipts.md), left 8 of 64.

**Test.** `tests/deposits/test_blocks.py::test_gaps_in_a_block_hide_no_offer_of_a_box_with_many_changes`
