# 8. A copy from before `erase --everything` lost trips with no warning

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** 20 acknowledged trips were gone, and `status` said nothing.

**Cause.** Doing the erase again also threw away the count of acknowledged trips.

**Fix.** The count records how often everything had been erased, and starts again only when that changes.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_losses.py::test_a_copy_from_before_everything_was_erased_lacks_the_trips_since`.
Its scripts pass on an installed build.
