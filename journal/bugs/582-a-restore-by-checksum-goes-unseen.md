# 582. A restore that skips equal files and keeps no times goes unseen

**Status:** fixed

**Found by:** the work on 580

**How it showed.** In a test, only the files that differed were restored, with new times, as `rsync -rc` would. A road was erased, and was on offer once the later store was put back.

**Cause.** The controls stay original, and `acknowledged` looks as if the node had written it.

**Fix.** `acknowledged` has a note whose name counts its writes. A crash leaves the note behind the file, and a restore leaves it ahead,
or makes a new file of it. See [restores](../restores.md).

**Cost.** None.

**What failed.** A note of the change time of `acknowledged` would take a crash between the file and its note for a restore.

**Test.** `tests/store/test_originals.py::test_a_restore_that_undid_only_trips_is_seen_too`.
