# 77. `lab check` called sound runs broken

**Status:** fixed

**Found by:** the independent test of files and the field

**How it showed.** A restart under `--hold-back` broke privacy, a world generated again into the same folder
broke three promises of the earlier run, and a log given a `--source` broke durability.

**Cause.** The offers that a start records again were counted as steps. A run named its world by path alone.
Ids were joined exactly, though a source renames them.

**Fix.** A row that a restart writes again unchanged is no step. `run.json` has a digest of the world, and `check` stops with
an error if it differs, unless `--world` names one. An id on the disk also stands for what follows one of its
slashes, if both were acknowledged for the same trip.

**Cost.** The world's files are hashed at the end of a run and at a check.

**What failed.** Nothing.

**Test.** `tests/check/test_false_verdicts.py`.
