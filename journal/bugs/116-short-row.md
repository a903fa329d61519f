# 116. A row that lacked a cell took the next column's

**Status:** partly fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** A speed of 12 km/h was stored as 12 s.

**Cause.** Any row that reached the last required column was padded.

**Fix.** A log's row may lack its last cells only if they hold text in the rows above, or, with none to go by,
are named `id`, `note` or the like.

**Cost.** Rows that leave out an unused column of numbers are now refused. Maps are read as before.

**What failed.** Nothing.

**Test.** `tests/files/test_observation_files.py::test_a_short_row_is_read_only_if_what_it_lacks_is_text`. Its
script passes on an installed build.

**What is left.** Refusing every such row refused sound logs (bug 150). So a row that lacks an earlier cell is still
misread if the last column is seldom filled, or if no whole row has yet shown that it holds numbers.
`tests/files/test_sound_logs.py::test_a_row_that_lacks_its_seconds_does_not_take_a_seldom_filled_column_s` is expected to fail.
