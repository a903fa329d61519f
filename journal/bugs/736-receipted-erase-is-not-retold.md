# 736. A box that missed an erase is not told by the phone, once that has its receipt

**Status:** fixed

**Found by:** the random schedules, with `23146 --sleep --routes` and `23155 --sleep --routes`, on 0.7.0 too

**How it showed.** A box with no quorum served and pooled an erased answer, labelled, until 126 s after its receipt, though the phone was in its reach.

**Cause.** A phone forgot a zone once its withdrawal had a receipt. In 23146 the box was cut off during the erase, and then from the keepers that had it.
In 23155 it was paused, and those keepers were restored from backups.

**Fix.** A phone keeps a withdrawal for the three minutes in which such a box may serve, and gives it to a needy side as it does any record.

**Cost.** The zone's number stays on the phone's disk for those three minutes, or until it next runs. A phone that is idle or restarts may still tell nobody, which the promise allows.

**What failed.** Nothing.

**Test.** `tests/deposits/test_delivery.py::test_a_keeper_that_missed_an_erase_has_it_from_the_phone_after_the_receipt`
