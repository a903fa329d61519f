# 462. After new ids, rows with ids of their own were taken for another road's trips

**Status:** fixed

**Found by:** the independent test of the store's fixes, fifth pass

**How it showed.** A road got the id of one whose trips had no ids. Of its log, which had an `id` column, 660 of 1,000
rows were "already there". 0.5.0 did the same.

**Cause.** The test for rows that are equal by chance (287) left out rows with an id, though such a row may take an
equal trip that has none.

**Fix.** They get the same test, apart from the call's other rows. It decides only for trips with no id, so a retry is
known as before. The limits of 287 hold for them too.

**Cost.** A hash a row with an id, once a map has changed ids, which was not timed. Rows that were stored with no ids,
and come again with ids under a former segment id, are stored again if they are only one or two, or many were corrected
(423).

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_row_with_an_id_is_no_repeat_of_another_road_s_trip`.
