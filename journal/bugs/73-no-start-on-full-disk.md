# 73. The node did not start on two kinds of full disk

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** It stopped with no inodes left, and after `erase --everything` when another writer took the
room. A kill in its first start left sharing off.

**Cause.** Reading needed a `-wal`, and a store that could not be made. The first file of controls had no note
yet, and so looked restored.

**Fix.** Reading needs no other file, and an empty store in memory stands in until one can be made. A file
with no note is judged by its times, as in bug 42.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_disk_that_fills_as_everything_is_erased_does_not_stop_a_start`
and `test_a_kill_before_the_first_note_is_no_restore`. Its scripts pass on an installed build.
