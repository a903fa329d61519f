# 230. An import left out rows that were never erased

**Status:** fixed

**Found by:** the independent test of the store's later fixes

**How it showed.** A counter logged equal seconds at fixed times. After an erase, six of six new rows were left out:
those of the next hour once `time_zone` had been corrected, of another road once the map had new ids, or of another
source.

**Cause.** The fix of bug 115 tried every former zone and id of a row against fingerprints that record no clock and
no id.

**Fix.** Each fingerprint has a label, a hash of the trip's offset and of its id, or with no id of its place among
equal rows. A row is left out only if both match. A road's former ids are not tried.

**Cost.** Four more bytes for each erased trip, in `erased.labels`, by which a guess at an id can be confirmed. More
erased rows come back, as they did in 0.5.0: those that come with another id or source, and those that an earlier
release erased.

**What failed.** Nothing.

**Test.** `tests/store/test_left_out.py`.
