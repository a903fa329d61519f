# 580. A restore by rsync went unseen, and an erased road came back on offer

**Status:** fixed

**Found by:** the independent test of the fixes of 548 and 549

**How it showed.** A backup was restored with `rsync -a`, and a road that was driven after it was erased. With the later store put back,
the road was on offer. 0.5.0 does the same. Since the fix of 549 it also happened if one copy of the controls had been lost.

**Cause.** rsync skips files that have not changed, so the controls stayed original, while `acknowledged` went back with the store.

**Fix.** It is also a restore if the last change of `acknowledged`, or of a copy of the controls that fails its note, was not a write.
A write sets a file's two times together, so a crash does not set this off.

**Cost.** By the code, a new owner or mode of one of those files counts as a restore too, so later erases keep their encrypted filters.
A tool that both skips equal files and gives the others new times leaves no such trace (582).

**What failed.** Nothing.

**Test.** `tests/store/test_rider_control.py::test_an_erase_outlasts_a_restore_that_skips_unchanged_files`.
