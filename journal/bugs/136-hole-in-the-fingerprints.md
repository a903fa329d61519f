# 136. A later erase hid that earlier fingerprints were gone

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** A new folder was given a copy of the store, and another road was erased. An older copy then
brought the first erased road back on offer.

**Cause.** The new file of fingerprints began with a hole, whose zeros were taken for fingerprints.

**Fix.** A hole counts as missing, so sharing stops.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_later_erase_does_not_hide_that_earlier_fingerprints_are_gone`.
