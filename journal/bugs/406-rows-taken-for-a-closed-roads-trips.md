# 406. A road's rows were dropped as repeats of a closed road's trips

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A road closed, and the next one got its id. Of that one's log, 168 of 1,000 rows were "already
there". 0.5.0 did the same.

**Cause.** The test for rows that are equal by chance (287) left out trips that are set aside.

**Fix.** It covers every trip whose id no longer names its road.

**Cost.** A rebuilt road counts as another. So its old rows are stored again if many of them were corrected in
the log (423).
So they are if the store lacks most of the log's earlier rows for that road.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_row_is_no_repeat_of_a_closed_road_that_had_its_id`.
