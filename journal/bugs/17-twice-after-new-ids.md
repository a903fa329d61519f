# 17. After new ids, a longer export counted every trip twice

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** A log of 14 trips, exported again in the new ids with one more row, left 29 stored, and a
road with two trips was published.

**Cause.** Trips were compared by the id that they were sent with.

**Fix.** A stored trip is matched under that id, which a retry has, and under its road's present id, which an
export has.

**Cost.** After a renumbering, each arriving trip is looked up under its road's former ids too.

**What failed.** Nothing.

**Test.** `tests/store/test_map_changes.py`: `test_a_longer_export_in_the_new_ids_adds_only_what_is_new`.
