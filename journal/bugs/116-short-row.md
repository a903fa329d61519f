# 116. A row that lacked a cell took the next column's

**Status:** partly fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** A speed of 12 km/h was stored as 12 s.

**Cause.** Any row that reached the last required column was padded.

**Fix.** A log's row may not lack a last cell if most rows above have a number there, or if some have and the
rest keep the delimiter of the empty cell. A first row is judged by the rows below it, and by the column's name.

**Cost.** Rows that leave out an unused column of numbers are now refused. Maps are read as before.

**What failed.** Nothing.

**What is left.** Where the writer leaves out empty last cells, a row that lacks its seconds and has that last
number is the same bytes as its sound rows, and is misread. Refusing them all refused sound logs (bug 150).
Faulty rows can pass for such a writer's: 10 among 20 (bug 250), or a few at the very top if the column is seldom filled.

**Test.** `tests/files/test_observation_files.py::test_a_short_row_is_read_only_if_what_it_lacks_is_text`, and
the two tests of a row that lacks its seconds in `tests/files/test_sound_logs.py`. The rest is an expected
failure in `tests/known/test_model_limits.py`. Its script passes on an installed build.
