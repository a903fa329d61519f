# 423. An old log with corrected rows was stored twice after new ids

**Status:** fixed

**Found by:** a second reading of the fixes of 406 and 407

**How it showed.** A log of 200 rows was imported again with 20 corrected, after its road was rebuilt or its id had gone
to another. All of it was stored on the road that has the id now. It came with the fixes of 406 and 407.

**Cause.** A log was taken for another road's if three rows, and 2% of them, differed from the stored trips.

**Fix.** If most of a log's rows differ from the one before, as in whole seconds, another road would not agree with it
by chance. Such a log may differ a quarter as often as that, which is in 12% to 25% of its rows.

**Cost.** Another road's log that agrees as closely in such units is taken for a repeat, as in 0.5.0.

**What is left.** A log in coarse units, such as whole minutes, is still stored again if three rows and 2% were
corrected. So is any log with more corrected than the share above. Export it in the present ids.

**What failed.** Undoing 407 was not chosen, as that lost most of a road's new log. Two roads in whole minutes can give
the very rows that one corrected log does.

**How it ended.** The store no longer guesses. It refuses a file's rows whose id has named another road at those times, until `observe --map` says whose ids they are. See [identity](../identity.md).

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_doubtful_log_is_refused_and_counts_exactly_once_its_map_is_told`.
