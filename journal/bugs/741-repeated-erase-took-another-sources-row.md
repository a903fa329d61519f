# 741. An erase by id, given twice, took another source's rows

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** The first call took the store's last ids with no source. The second then took a log's rows with those ids.

**Cause.** The fix of 629 lets an id alone find one source's row if the store has no such plain ids, which the first call had made true.

**Fix.** The controls remember that plain ids have been erased, and the second call is refused.

**Cost.** One more flag among the controls.

**Test.** `tests/store/test_erased_names.py::test_a_retry_does_not_take_another_sources_row`
