# 415. A log that got its source under new ids counted twice once the first map was back

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Two trips became four, and were published. 0.5.0 fails a step sooner.

**Cause.** The id that the import had made was rewritten for the present map only if the road's id differed from the one
that it was first sent with.

**Fix.** It is rewritten for every trip that got its id later.

**Cost.** A few more hashes for each such row that is imported again.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_log_that_got_its_source_between_two_maps_counts_once`.
