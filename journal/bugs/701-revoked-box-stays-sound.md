# 701. A box that heard its own revocation emptied its tables, but kept them sound

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** It vouched for `unknown`. With a new key, its empty disk helped to revive an erase.

**Cause.** Only the records were deleted.

**Fix.** Its disk counts as wiped from then on, in memory and in the same write.

**Cost.** Giving all of a zone's keepers new keys while they run still drops its deposits, with labels. The guide says to go by
batches.

**What failed.** Nothing.

**Test.** `tests/deposits/test_standing.py::test_nor_does_one_that_was_emptied_by_its_own_revocation`.
