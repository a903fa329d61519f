# 1022. A stand-in brings back the answers of a phone that lost its data

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** A phone deposited at a box that was cut off, lost its data folder, and had receipts for its sweep from the other five. After the heal, 12 of 36 old answers were served with no label.

**Cause.** A device that only [guesses at a past](../ledger.md) marks its withdrawals so that keepers with nothing to withdraw store none. The entry took the mark off only for an absent *keeper*. Any hub can stand in.

**Fix.** The mark stays only if every hub on any list in use has been with the entry for 130 s.

**Cost.** A large city always misses some box, so there such a sweep is always stored, as a restored phone's is: a withdrawal for each zone and keeper, for three days.

**What failed.** Nothing.

**Test.** `tests/deposits/test_delivery.py::test_a_sweep_on_a_guess_is_stored_only_if_some_hub_has_been_away`
