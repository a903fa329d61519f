# 582. A restore that skips equal files and keeps no times goes unseen

**Status:** open

**Found by:** the work on 580

**How it showed.** In a test, only the files that differed were restored, with new times, as `rsync -rc` would. A road was erased, and was on offer once the later store was put back.

**Cause.** The controls stay original, and `acknowledged` looks as if the node had written it.

**Fix.** None. Restore with `rsync -a`, or remove the folder first.

**Cost.** None.

**What failed.** Nothing was tried. A note of the change time of `acknowledged` would take a crash between the file and its note for a restore.

**Test.** `tests/store/test_known_limits.py::test_an_erase_outlasts_a_restore_by_checksum`.
