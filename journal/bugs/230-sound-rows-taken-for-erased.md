# 230. An import left out rows that were never erased

**Status:** fixed

**Found by:** the independent test of the store's later fixes

**How it showed.** A counter logged equal seconds at fixed times. After an erase, six of six new rows were left out:
those of the next hour once `time_zone` had been corrected, of another road once the map had new ids, or of another
source.

**Cause.** The fix of bug 115 tried every former zone and id of a row against fingerprints that record no clock and
no id.

**Fix.** The fix of bug 115 is undone. An import does not look at the fingerprints.

**Cost.** Bug 115 was open again, until it got a hash of its own.

**What failed.** A second hash of each erased trip, of its offset and id, told the rows apart. It could also confirm a
guess at the id, so it was undone too.

**Test.** `tests/store/test_rows_like_erased_ones.py`, and
`tests/client/test_import_counts.py::test_erased_rows_are_stored_again_only_on_the_users_word`.
