# 106. Rows that were commented out were stored, and a quote in a comment stopped the import

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** Eight rows that began with `# ` under an `id` column made a 61 s road 203 s.

**Cause.** Such a row was taken for an id, and comments went through the strict CSV reader.

**Fix.** Comments are found before parsing. A whole row that begins with `# ` in a column of text may be
either, so it is named and left out.

**Cost.** An id or a note that begins with `# ` in the first column must be quoted.

**What failed.** Nothing.

**Test.** `tests/files/test_observation_files.py::test_a_row_that_is_commented_out_is_never_stored`. The older
test of comments now quotes its id `# 2`. Its script passes on an installed build.
