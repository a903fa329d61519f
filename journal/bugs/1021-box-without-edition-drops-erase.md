# 1021. An entry that lacks an edition drops an erase in the new zones

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A phone erased everything. In the zones that its entry's map lacked, the other boxes went on serving its answers, labelled, for over 60 s.

**Cause.** The entry dropped those records, and the phone repeated them to it alone.

**Fix.** A hub's greeting shows its map. If a record has drawn no reply for 1 s, and only hubs with older maps have it, the phone gives it to up to three more.

**Cost.** A phone with a newer map than every box makes a few handshakes at each repeat. Phones of 0.7.0 are not helped.

**What failed.** Nothing.

**Test.** `tests/deposits/test_delivery.py::test_a_box_that_lacks_an_edition_holds_up_no_receipt_in_its_new_zones`, as the entry
