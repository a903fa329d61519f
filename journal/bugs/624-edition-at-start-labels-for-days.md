# 624. A box that found an edition at its start left the new zones labelled

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After 320 s, `status` still said that disks were missing.

**Cause.** Only a running box made a new zone sound.

**Fix.** The disk has a row for every zone that it keeps, and notes the last list under which it knew of all zones. A zone with no
row is new, at a start as in a run.

**Cost.** A small row for each table.

**What failed.** Nothing.

**Test.** `tests/deposits/test_standing.py::test_an_edition_that_is_found_at_a_start_is_whole_though_every_disk_was_once_wiped`.
