# 150. Logs that 0.5.0 imported whole lost most of their rows

**Status:** fixed

**Found by:** the independent test of the model's and the clients' fixes

**How it showed.** One note that was a number, a text column that began empty, and a line of units under the
header left 2, 10 and 0 of 30 rows stored.

**Cause.** The fix of bug 116 took one number, or no cell at all, to show a column of numbers. That of bug 16
took the units for a header with columns missing.

**Fix.** A column holds numbers if most recent rows have one there or, in the first row, if its name says so.
A partial header just under the header is one bad row.

**Cost.** A quoted note whose lines look like rows is still refused (107), and so is a last cell with no line
break that is much shorter than those above it (108). Each message says what to do.

**What failed.** Nothing.

**Test.** `tests/files/test_sound_logs.py`.
Its script passes on an installed build.
