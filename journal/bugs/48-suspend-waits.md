# 48. `--suspend` waited behind another control

**Status:** fixed

**Found by:** the independent test of the store, and of the clients

**How it showed.** After `--no-share` during a long erase, the phone answered others until the erase ended.

**Cause.** Leaving took the lock that the first control held while it waited for the store.

**Fix.** A suspension leaves at once, and nothing joins until it has reached the store.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_order.py::test_a_suspension_waits_for_no_other_control`. Its scripts pass on an
installed build.
