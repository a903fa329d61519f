# 116. A row that lacked a cell took the next column's

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** A speed of 12 km/h was stored as 12 s.

**Cause.** Any row that reached the last required column was padded.

**Fix.** A log's row may lack its last cells only if they hold text in the rows above, or, with none to go by,
are named `id`, `note` or the like.

**Cost.** Rows that leave out an unused column of numbers are now refused. Maps are read as before.

**What failed.** Nothing.

**Test.** `tests/files/test_observation_files.py::test_a_short_row_is_read_only_if_what_it_lacks_is_text`. Its
script passes on an installed build.
