# 16. `1_5` was read as 15, and rows under a second header by the first

**Status:** fixed

**Found by:** the independent test in the field

**How it showed.** Trips were stored for another road, and speeds as seconds, with exit status 0.

**Cause.** Python's `int` and `float` allow underscores. A repeated header was known by two of its cells, and
skipped.

**Fix.** The reader of numbers refuses underscores, and `hivewise ask` uses it too. A further header says how
the rows below it are read. One that lacks a column ends the import with its line.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/files/test_observation_files.py` (the joined files and the bad rows),
`tests/files/test_times.py::test_the_command_reads_a_segment_as_a_file_does`. Its scripts pass on an installed
build.
