# 936. Brief gaps in a block hide a box's new offer

**Status:** open

**Found by:** reasoning about [flapping blocks](../flapping-blocks.md), and since shown in the simulator

**How it showed.** A box with 2,048 changes is blocked from the others, but for one heartbeat every 2 s. Over 10 s after its better offer, a phone that can reach it still gets a poorer answer with no label, on 16 seeds of 24. With one change, no seed of 24 shows it.

**Cause.** The heartbeat says that the box is in contact, so askers do not look for a second side. A batch of over three packets needs a round trip, which the gap does not allow.

**What failed.** No fix was tried. Three were [rejected on paper](../flapping-blocks.md#other-ways-to-mend-the-label).

**Test.** `tests/known/test_assumptions.py::test_gaps_in_a_block_hide_no_offer_of_a_box_with_many_changes` is expected to fail.
