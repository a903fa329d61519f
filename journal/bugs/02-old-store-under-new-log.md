# 2. An old store had the newer log played over it

**Status:** fixed

**Found by:** the independent test of the store, and of the operator's tools

**How it showed.** An older copy put back after a kill gave 400 trips where `status` said 803, offered erased
trips again, or did not start.

**Cause.** SQLite plays a log over any file of the right name, and the count came from the log and not from
the rows.

**Fix.** A `-wal` beside format 4 is removed, and so is a journal whose first page does not fit the file's
count of commits. An earlier format's log is left out if the file adds up only without it. A start counts the
rows, and learns them again if the count is wrong. A running node does the same when its file changes. The
guide copies a running store with `VACUUM INTO`.

**Cost.** A start reads the whole table of trips once. If the count was wrong and anything was ever erased,
sharing stops until `control --share`.

**What failed.** Nothing.

**Test.** `tests/store/test_losses.py::test_an_old_copy_is_not_mixed_with_the_journal_of_a_broken_commit`,
`test_trips_that_another_program_took_are_not_counted`, and
`tests/store/test_former_releases.py::test_a_log_of_another_copy_is_left_out`. Its three scripts pass on an
installed build. The `--hot` variant needs a `-wal`, and passes when it copies every file of the store.
