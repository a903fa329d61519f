# 948. With `--ragged`, a row that lost its seconds takes the next column's number

**Status:** limit

**Found by:** [the study of CSV rows](../csv-rows.md)

**How it showed.** In a log whose last column counts satellites, such a row was stored with a time of 12 s. Without the option it is refused.

**Cause.** The option says that a short row lacks its last cells, and the reader believes it.

**Fix.** Even with the option, such a row is refused if its `seconds` is a whole number under 0.7 times the road's free-flow time.

**Cost.** A true time that is so fast needs its row's last cells.

**What failed.** A number that is likely as a time still passes. That row has the very bytes of one that left out its empty last cell, which the option exists to read. So no reader can tell them apart.

**Test.** `tests/files/test_sound_logs.py::test_a_ragged_row_that_lost_its_seconds_does_not_take_the_next_columns` passes.
`test_a_ragged_row_does_not_take_a_likely_number_from_the_next_column` is expected to fail.
