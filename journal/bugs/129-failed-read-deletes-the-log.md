# 129. One failed read during the upgrade deleted acknowledged trips

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** A killed 0.5.0 node had 60 of its 90 trips in the `-wal`. After one I/O error at the first
start, the log was taken for another copy's and deleted.

**Cause.** The fix of bug 2 brought this in. SQLite reports a failed read as damage, and one such verdict was
believed.

**Fix.** The verdict must come three times, and between them the files are read through plainly, where a
failing disk raises.

**Cost.** A log that really is another copy's is checked three times.

**What failed.** Nothing.

**Test.** `tests/store/test_former_releases.py::test_a_failed_read_does_not_cost_its_log`.
