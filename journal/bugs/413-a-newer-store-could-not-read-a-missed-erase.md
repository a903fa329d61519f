# 413. After a restore, a newer store could not read an erase that it had missed

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Both folders were restored, and a road was erased. A newer store, which had had an erase of its own,
was put back, and offered that road after `control --share`. 0.5.0 did too.

**Cause.** The restore set the key back to a step that the newer store had passed.

**Fix.** After a restore, the next erasure is sealed 1,024 steps further on.

**Cost.** A store that returns tries each of those steps, which was not timed. One that is further ahead, as after a
restore and an erase of its own, still cannot read it. Nothing is shared then until the rider says so.

**What failed.** Nothing.

**Test.**
`tests/store/test_restores.py::test_an_erase_after_a_restore_reaches_a_store_that_had_others_since_the_backup`.
