# 3183. The GTFS reference's own sample gives a traceback

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/gtfs_zip_with_short_rows_gives_a_traceback`

**How it showed.** `map build` ended in a traceback that asked for `--ragged`, and did the same with it.

**Cause.** Any fault within a zip was raised as a bare `ValueError`, and short rows were never allowed.

**Fix.** It is raised as a `FileError`. A GTFS row may always leave out its empty last cells.

**Cost.** None.

**What failed.** Nothing.

**Test.** `test_rows_may_leave_out_their_empty_last_cells` and `test_a_broken_timetable_names_the_cause` in `tests/transit/test_timing.py`.
