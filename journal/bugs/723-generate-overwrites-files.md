# 723. `lab generate` writes over the user's map and observations

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** A world that was generated into the map's own folder replaced that `segments.csv`, and an `observations.csv` beside it.

**Cause.** The command looked only for a run in the folder.

**Fix.** It also refuses a folder that has its `--map`, or observations that are no world's.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/check/test_outside_runs.py::test_generating_a_world_writes_over_none_of_the_users_files`
