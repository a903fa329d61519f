# 107. Two ditto marks dropped the rows between them

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** 5 of 30 rows were stored, with exit status 0.

**Cause.** To CSV, that is one cell with line breaks.

**Fix.** A row over several lines, of which two or more look like whole rows, ends the import with its line.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/files/test_observation_files.py::test_two_ditto_marks_do_not_swallow_the_rows_between_them`.
Its script passes on an installed build.
