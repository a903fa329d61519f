# 242. A sound log was refused if its first row filled a seldom filled column

**Status:** fixed

**Found by:** the independent test of the model's later fixes

**How it showed.** One row in 20 had a last number, and the rest left the cell out. With that row first, 190 of 200
were refused.

**Cause.** A short row was judged by the last rows that were accepted, so one filled row was "most rows" for good.
An empty line among the first rows also counted as one that left the cell out, and let in a first row that lacked
its seconds.

**Fix.** Only whole rows count, and near the top those below count as well as those above. A cell that most of the
file's rows so far have left out may always be left out.

**Cost.** Where filled rows are most of the last 20 and most of the file so far, later short rows are still
refused, and named. Bug 250 changed how the rows are counted.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py::test_rows_that_fill_a_seldom_filled_column_get_no_others_refused` and
the one after it. Both scripts pass on an installed build.
