# 471. A van's log that goes on in the new ids has its old rows stored again

**Status:** open

**Found by:** the independent test of the last fixes

**How it showed.** A van got a new map a day before a box and its detectors did. Both stamped their rows to the minute. When
the box imported the longer log, its 40 old rows were stored again, on the roads that have their ids now. A `--source`
did not help. It came with the fix of 463. 0.5.0 passes.

**Cause.** With few rows a road, all rows on roads with no match are compared with the stored trips, even those after the
last match. The new rows shared an id and a minute with trips from the detectors, and so counted as differing.

**Fix.** None yet.

**Test.** Expected to fail: `tests/store/test_few_rows_a_road.py::test_a_van_s_log_may_go_on_in_the_new_ids_beside_detectors`.
