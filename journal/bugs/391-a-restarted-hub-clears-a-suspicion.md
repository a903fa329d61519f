# 391. A hub restarted as the keepers came back from a short cut, and poor answers had no label

**Status:** fixed

**Found by:** the model check, once it had restarts between cuts

**How it showed.** An asker and an expert are alone for 4.6 s. They then reach all boxes but the road's keepers for 5.6 s. As that heals, the expert is lost and
its agent restarts. In the simulator with 16 boxes, about 130 of the next 160 answers were poor and unlabelled, on 7 of 8 seeds.

**Cause.** A keeper that is back from a short cut labels if any hub stays missing, since that one may hold an offer. A hub that had restarted
counted as back, though it had lost the offer.

**Fix.** A hub that has just been without a quorum takes a restarted hub for one that is still missing.

**Cost.** A hub that is cut off or paused for 3 to 7 s, just as another restarts, labels for 130 s. So does one that loses its quorum for that long
because the others restart together, as three boxes of four. It cannot tell that from a cut at whose end they restarted.

**What failed.** Nothing. It was not tried on real processes.

**Test.** `tests/sim/test_piled_up_faults.py::test_the_keepers_are_back_from_a_cut_but_the_hub_that_had_the_offer_has_restarted`, and
the model `Piles` with `restart`.
