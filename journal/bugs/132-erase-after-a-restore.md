# 132. An erase after the data folder was restored missed trips that came back later

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** The folder was restored, a road whose trips were later than the backup was erased, and the
last store was put back. The road was on offer.

**Cause.** The count of acknowledged trips was restored too, so nothing showed that trips were missing.

**Fix.** Every restore counts as a gap. The returning store then stops sharing until the erase is repeated.

**Cost.** None measured.

**What failed.** Raising the controls' serial for it was rejected on paper: a second restore of the same
backup would have looked outdated.

**Test.** `tests/store/test_restores.py::test_an_erase_after_a_restore_is_not_undone_by_the_last_store`.
