# 173. A log with a source and no ids was stored twice after its roads had new ids

**Status:** fixed

**Found by:** reading the code while fixing bug 113

**How it showed.** A log was imported with `--source`, the map gave its road a new id, and a longer export in the
new ids stored the old rows again.

**Cause.** Such a row's id is a hash of its segment, time, weather and seconds, and equal trips with different ids
are two trips.

**Fix.** The store works out the id that a stored trip would have under the present map and zone.

**Cost.** A hash or two for each stored trip that has moved and comes again.

**What failed.** Nothing.

**Test.** `tests/store/test_time_zones.py::test_a_sourced_log_with_no_ids_is_stored_once_after_its_road_has_a_new_id`.
