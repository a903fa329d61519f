# 44. An erased leg's times stayed in the record of its held-back trip

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** After the last leg of a fresh trip was erased, its exact start, end and zone were still in
the file.

**Cause.** The record keeps the trip's start and its last leg, to join later legs and draw the wait, and an
erase dropped only the keys.

**Fix.** An erase rounds both outwards to 5 minutes and drops the zone. The trip stays due when it was.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_held_trips.py`: `test_an_erased_leg_leaves_no_times_in_the_record_of_its_trip`.
