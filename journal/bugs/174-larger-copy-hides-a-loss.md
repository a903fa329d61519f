# 174. Trips that were lost to an older, larger copy of the store drew no warning

**Status:** fixed

**Found by:** the independent test of the clients and the store, last pass

**How it showed.** The data folder was lost, the node acknowledged 30 new trips, and an older copy with 60 others
was put back. The 30 were gone, with no warning.

**Cause.** The count beside the store compared only totals.

**Fix.** A store that is new, or has lost trips, draws a random number, which the count keeps too. A copy with
another number lacks every trip that was acknowledged since.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_losses.py::test_a_larger_copy_lacks_the_trips_since_the_loss`. Its script passes on an
installed build.
