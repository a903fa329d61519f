# 3410. A damaged gzip log leaves false rows in the store

**Status:** fixed

**Found by:** an independent tester, in `clients/damaged_gzip_stores_false_rows`

**How it showed.** One wrong bit in a log of 16,240 rows left 424 rows that the log never had.

**Cause.** Rows were stored as they were read, and gzip's checksum comes last.

**Fix.** A gzipped log is read to its end before any row is given. Maps and traces were already read whole before use.

**Cost.** It is inflated once more. A file that is cut short now gives no rows, where it gave those before the cut. A named pipe can be read only once, so it is not checked first.

**What failed.** Keeping the rows of a file that only seems cut short. Of the 14,184 single wrong bits in a log of 300 rows, 95 looked like a cut, and 93 of those gave false lines first.

**Test.** `test_no_wrong_bit_in_a_gzip_file_gives_a_false_row` in `tests/files/test_observation_files.py`.
