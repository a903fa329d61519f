# 115. Erased trips come back with a longer export

**Status:** open

**Found by:** the independent test of the clients

**How it showed.** Six erased trips were stored and published again by the next import of their log.

**Cause.** New observations are not checked against the fingerprints of erased ones.

**Fix.** None. The help and the guide now say so, and that a private area keeps a place unpublished.

**Cost.** None measured.

**What failed.** No fix was built. Leaving out whatever has a fingerprint would lose trips: a corrected file
is imported after erasing its whole day, and most of its rows are unchanged. A 40-bit fingerprint would also
drop about one new trip in a million for each million erased. A fix needs a receipt that says what was left
out, and a way to insist.

**Test.** `tests/store/test_rider_control.py::test_a_longer_export_does_not_bring_erased_trips_back`, expected
to fail. Its script still fails.
