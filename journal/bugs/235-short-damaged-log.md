# 235. A short log that was damaged at its end had none of its good rows stored

**Status:** fixed

**Found by:** the independent test of the store's later fixes

**How it showed.** A gzip file of 15 rows with an `id` column lacked its last 8 bytes. `observe` named the fault
and stored no row, where 0.5.0 stored all 15.

**Cause.** The reader looks ahead at a log's first rows, and met the fault before it had given any.

**Fix.** The fault is raised after the rows before it.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/files/test_observation_files.py::test_a_short_log_with_a_further_column_gives_its_rows_before_a_fault`.
