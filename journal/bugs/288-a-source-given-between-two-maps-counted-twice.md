# 288. A log that got its source between two maps with new ids counted twice

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** 6 trips became 12, and three roads were offered from two real trips each. 0.5.0 had 18.

**Cause.** The id that an import makes for a row holds a hash of its segment. It was translated from the first map
and from the present one, but not from one between them.

**Fix.** If a trip first came from a file with no id, that part of its id is recognised by its form.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_log_that_got_its_source_between_two_maps_counts_once`.
