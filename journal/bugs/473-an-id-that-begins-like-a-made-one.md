# 473. A log with ids like `9f86d081884c7d65/1` counted twice

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Two trips were imported with no ids, with such ids and a `--source`, and with the ids alone. They
became four, and the road was published. 0.5.0 passes.

**Cause.** The fix of 420 looked for a sender's own 16 digits only after a slash. The stored id had one, from its
source, and was rewritten. The arriving id had none. An arriving id that ended in `.0` was missed too.

**Fix.** An arriving id is searched as it would be with a source, and without the `.0`.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_an_id_that_begins_like_a_row_s_name_counts_once`.
