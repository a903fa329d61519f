# 1681. Two logs with no source lost the rows that they shared

**Status:** fixed

**Found by:** a review of the manual's caveats, and of what the code relies on

**How it showed.** The second log's equal rows were counted as already there, with a hint and exit status 0.

**Cause.** Rows with no source or id are all taken for one log.

**Fix.** They are [an error where the file lacks other rows of its period](../identity.md#two-logs-or-one).

**Cost.** Several growing logs with no source, and a corrected log whose old rows were not erased, get that error, though their new rows are stored.

**Test.** `tests/client/test_import_counts.py::test_two_logs_that_share_rows_lose_none`
