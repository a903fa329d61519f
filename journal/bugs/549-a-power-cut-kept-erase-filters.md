# 549. After a power cut in a write of the controls, an erase left its filter on the disk

**Status:** fixed

**Found by:** the independent test of the last fixes to maps and the authority

**How it showed.** The power failed between `controls.2` and its note. A later erase left `erasure.0`, which is encrypted. 0.5.0 keeps no filters.

**Cause.** One copy of the controls without its note was taken for a restore.

**Fix.** With equal copies, it is a restore only if neither is an original.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/store/test_rider_control.py::test_a_crash_before_a_controls_file_s_note_makes_no_erase_keep_its_filter`.
