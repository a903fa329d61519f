# 517. A backup's waiting erase took a newer store's later trips, if the node had run in between

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** As in bug 405, but the restored node started once on a disk that was still full. The newer store was
then left with 12 trips of 32. 0.5.0 did the same.

**Cause.** The store was compared with the serial of the controls, which that start had raised.

**Fix.** Each waiting erase has the serial at which it was given, and is dropped for a store that took trips after that.

**Cost.** Nothing is then shared until the rider says so, since that copy may never have had the erase. An erase
that 0.5.0 left waiting has no serial, and is judged as before.

**What failed.** Nothing.

**Test.** `tests/store/test_restores.py::test_nor_does_it_after_a_start_on_a_disk_that_is_still_full`.
