# 948. With `--ragged`, a row that lost its seconds takes the next column's number

**Status:** open

**Found by:** [the study of CSV rows](../csv-rows.md)

**How it showed.** In a log whose last column counts satellites, such a row is stored with a time of 12 s. Without the option it is refused.

**Cause.** The option says that a short row lacks its last cells, and the reader believes it.

**What failed.** No fix was tried.

**Test.** `tests/known/test_wrong_rows.py::test_a_row_that_lost_its_seconds_does_not_take_the_next_columns` is expected to fail.
