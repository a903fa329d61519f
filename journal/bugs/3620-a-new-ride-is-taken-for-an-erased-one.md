# 3620. A new ride is taken for an erased one, and an erased one returns in local time

**Status:** fixed

**Found by:** an independent tester, with `store/new_ride_is_taken_for_an_erased_one` and `store/erased_ride_returns_in_local_time`

**How it showed.** A phone in Berlin erased a ride whose times had an offset. Another ride, an hour earlier and with no offset, was left out. An export of the erased ride with no offset was stored.

**Cause.** The hashes of a ride's moments had UTC for a time with an offset, and the city's time for one without, and did not say which. The loss came with the fix of [bug 3141](3141-another-export-of-an-erased-ride.md), and was in no release.

**Fix.** Each hash says which clock it is by, and a leg is tried by both, as any row is. The hashes of 0.9.0 have the journey's name in them, and still count.

**Cost.** A few more hashes are worked out for each leg that comes after an erase. No more are kept.

**What failed.** Nothing else was tried. To keep only UTC was rejected on paper, since a corrected time zone would then move the erased rides.

**Test.** `tests/store/test_exact_erases.py::test_an_erased_ride_is_known_by_its_true_time_with_or_without_an_offset`
