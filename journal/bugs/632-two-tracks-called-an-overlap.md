# 632. A file of two tracks was refused as overlapping a ride between them

**Status:** fixed

**Found by:** the independent test of rides

**How it showed.** Monday's and Wednesday's tracks got 409 once Tuesday's ride was stored.

**Cause.** The test took the ride's whole span.

**Fix.** It compares leg with leg.

**Cost.** None.

**Test.** `tests/rides/test_riding.py::test_a_ride_between_two_tracks_of_one_file_is_no_overlap`
