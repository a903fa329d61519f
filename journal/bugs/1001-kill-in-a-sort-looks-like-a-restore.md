# 1001. With no birth times, a kill during a sort looked like a restore

**Status:** fixed

**Found by:** the project's own review of an earlier fix

**How it showed.** The box dropped all its deposits.

**Cause.** The note has the file's change time, which the rename alters.

**Fix.** The note first says that the file is being replaced. That holds only while the note itself is as written.

**Cost.** One more sync for each sort, on such file systems.

**What failed.** Nothing.

**Test.** `tests/deposits/test_shelf.py::test_a_kill_as_the_sorted_file_takes_its_name_is_no_restore`.
