# 9. A sound store was called damaged after `ANALYZE`

**Status:** fixed

**Found by:** the independent test of earlier faults

**How it showed.** The node did not start, and advised removing the store.

**Cause.** The schema had to be exactly the store's, and `ANALYZE` adds a table.

**Fix.** The store's own tables must be there. Other tables, indexes and views are left alone.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_losses.py::test_what_other_tools_do_to_a_sound_store_does_no_harm`. Its scripts
pass on an installed build.
