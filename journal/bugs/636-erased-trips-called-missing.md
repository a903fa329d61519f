# 636. A restored box called erased trips missing

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** It advised importing 2,500 erased observations again.

**Cause.** The store was counted after the first slice of the erase that it was doing again.

**Fix.** It is counted once it has caught up.

**Cost.** A true loss is reported that much later.

**Test.** `tests/store/test_erased_names.py::test_erased_trips_are_not_called_missing_when_a_large_copy_returns`
