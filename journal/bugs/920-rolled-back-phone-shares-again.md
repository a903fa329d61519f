# 920. A phone whose disk image is rolled back shares erased trips again

**Status:** open

**Found by:** the project's own review of 0.7.0

**How it showed.** Its next renewal outbids the withdrawal.

**Cause.** Its files are the very ones of before the erase, and record numbers come from the clock.

**Fix.** None. No design can tell once the withdrawal has lapsed, or while the phone is offline.

**What failed.** Nothing was built for the time before that. An unchanged renewal could take a number just above its last, so that a
forgotten erase outbids it. The node would then stop sharing, as after a restore.

**Test.** `tests/store/test_known_limits.py::test_erased_trips_are_not_shared_after_the_disk_image_is_rolled_back` is expected to fail.
