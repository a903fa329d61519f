# 115. Erased trips come back with a longer export

**Status:** open

**Found by:** the independent test of the clients

**How it showed.** Six erased trips were stored and published again by the next import of their log.

**Cause.** New observations are not checked against the fingerprints of erased ones.

**Fix.** None. The help and the guide say so, and that a private area keeps a place unpublished.

**Cost.** None.

**What failed.** Two fixes were built, and both were undone.

1. `observe` left out each new row that had the fingerprint of an erased trip, unless an option said to store it. A
   fingerprint records no clock and no id, so rows that were never erased were left out too: six of six in each of
   three cases (bug 230). To lose sound rows is worse than this bug.
2. Each erased trip also left a 32-bit hash of its offset and id, and a row had to match both. That stored the sound
   rows. But the second hash could confirm a guess at the trip's id or source, and the promise is that only a 40-bit
   keyed hash stays behind.

Both also broke the way that 0.5.0 documents to correct a log: erase, then import the corrected file. Its unchanged
rows were left out. And neither knew a trip after `erase --everything`, or one whose equal was spared.

**How it ended.** Correcting a log relies on it, and refusing erased rows would need a record of what was erased.

**Test.** `tests/store/test_rider_control.py::test_a_longer_export_does_not_bring_erased_trips_back`, expected
to fail.
