# 43. An erase overtook observations that had come before it

**Status:** fixed

**Found by:** the independent test of the clients

**How it showed.** Trips from an abandoned call were stored after a later erase had been acknowledged.

**Cause.** Batches waited in a queue of their own, and an erase went straight to the store's thread.

**Fix.** Observations and erasures take turns in the order in which they came.

**Cost.** An erase waits for the batches before it.

**What failed.** Nothing.

**Test.** `tests/store/test_order.py::test_an_erase_takes_the_trips_that_came_before_it_and_no_others`. Its
scripts pass on an installed build.
