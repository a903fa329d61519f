# 419. A log with ids like `van7/9f86d081884c7d65/1` counted twice once it got a source

**Status:** fixed

**Found by:** the independent test of the store's fixes, fourth pass

**How it showed.** Two trips became four, and an erase by their ids left two. It came with the fix of 408, and was never
released.

**Cause.** Any id of that form was taken for one that an import had made, so `van7` counted as part of the source.

**Fix.** The 16 digits must be the name of that very row.

**Cost.** One more hash for each row with an id of that form, which was not timed.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_an_id_that_only_looks_made_by_an_import_may_get_a_source`.
