# 250. One refused row got most of a sound log refused

**Status:** partly fixed

**Found by:** the independent test of the last store and model fixes

**How it showed.** Three logs left out an empty last cell. Of 1,000 rows each, 49, 12 and 406 were stored.

**Cause.** A short row was judged only by rows that were accepted, so filled rows stayed the most for good.

**Fix.** Refused rows count too. A cell may be left out if 10 of the rows nearby leave it out (the last 20, and
near the top those below), or most of the file so far.

**Cost.** Once 10 of 20 rows lack their seconds and have a last number, further such rows are misread, as in
0.5.0 (116). Where a log turns from filled rows to short ones, the first 10 are refused, and named.

**What failed.** Nothing.

**What is left.** Where half of the rows or more fill the cell, short ones are still refused, and named: each has
the same bytes as a row that lacks its seconds. In 20 random logs of 1,000 rows each, at least 976 were read with
40% filled, 738 with 50%, 669 with 60% and 770 with 80%.

**Test.** `tests/files/test_sound_logs.py::test_refused_rows_get_no_later_ones_refused` and the one after it.
The rest is an expected failure in `tests/known/test_model_limits.py`. Its script passes on an installed build.
