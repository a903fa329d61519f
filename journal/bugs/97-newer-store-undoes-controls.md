# 97. The store from before a restore undid later controls

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Putting it back, to regain its trips, removed a private area and undid an erase.

**Cause.** A restore set the serial back, so the store's own copy of the controls looked newer.

**Fix.** Serials follow the clock, and a store never overrides original files of controls. If anything was
erased since the restore, sharing stops as in bug 44.

**Cost.** The rider has to repeat that erase.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_a_store_from_an_undone_past_overrides_no_later_control`. Its
scripts pass on an installed build.
