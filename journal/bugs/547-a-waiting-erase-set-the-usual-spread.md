# 547. An erase that waited for room set the usual spread on a device's first day

**Status:** fixed

**Found by:** the independent test of the last fixes to the store and to routes

**How it showed.** One road was erased on a full disk. When there was room again, another road's confidence went from 0.486 to
0.836. It came with the fix of 410, and was never released.

**Cause.** The end of the wait renewed the usual spread, even where no midnight had yet set one.

**Fix.** The wait counts as a pause in sharing (516), which notes whether there was a usual spread. If not, there is none after it.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/store/test_rider_control.py::test_an_erase_that_waited_keeps_the_usual_spread`.
