# 436. One row with no spare delimiter had thousands of sound rows refused

**Status:** fixed

**Found by:** the independent test of the fixes of 428 and 429

**How it showed.** A log's rows ended with a delimiter, but for one that was added by hand. Of 3,001 rows, 3,000 were
refused. No release did this.

**Cause.** The first fix of 428 let the one narrowest row set the usual width.

**Fix.** The narrower rows must not be the odd ones, and a cell must be out of place.

**Cost.** A log with under 10 sound rows among more split ones is stored as before (428).

**What failed.** Nothing.

**Test.**
`tests/files/test_sound_logs.py::test_rows_with_a_spare_delimiter_are_read_beside_others_that_end_with_no_note`, and the
next. Its script passes on an installed build.
