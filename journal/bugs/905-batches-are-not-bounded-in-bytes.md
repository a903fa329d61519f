# 905. Two large deposits end the link between hubs

**Status:** fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** Two records of 4 MB toward a paused keeper made one message of over 8 MB.

**Cause.** A batch was bounded by its items, and an entry's queue by nothing.

**Fix.** A batch has 24 kB, or one record. An entry holds 16 MB of records, and as much again of those that take answers
back. It drops the rest, which devices repeat, and has their keepers label.

**Test.** `test_a_batch_for_a_keeper_is_bounded_in_bytes` in `tests/deposits/test_pacing.py`, and the test after it.
