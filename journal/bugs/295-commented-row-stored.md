# 295. A row that was commented out with no space was stored

**Status:** fixed

**Found by:** the independent test of the clients and the store, as a lead

**How it showed.** In a log whose first column is an id or other text, `#t3,...` was stored as a trip.

**Cause.** An id, a note or `#N/A` may start with `#`, so only `# ` was doubted.

**Fix.** Such a row of a log is refused, and named, if without its `#` the cell has the form of another in that column
nearby: all digits, or words with the same marks between them.

**Cost.** A sound cell such as `#jam` among cells such as `ok` must now be quoted. 0.5.0 read it.

**What is left.** If every row nearby is commented out, or the cell is like no other, the row is stored. A column of ids
that start with `#` has the same bytes.

**What failed.** Nothing.

**Since [rows are judged by themselves](../csv-rows.md).** Every whole row of a log that starts with an unquoted `#` is refused,
but for a spreadsheet's errors such as `#N/A`. The refusal names `--hash-rows`, which reads them.

**Test.** `tests/files/test_sound_logs.py::test_a_log_whose_rows_are_all_commented_out_stores_none`, and the two before it.
