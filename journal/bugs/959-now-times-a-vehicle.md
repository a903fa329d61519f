# 959. A box's `now` times one vehicle for a reader who knows the others

**Status:** partly fixed

**Found by:** [the study of `now`](../now.md)

**How it showed.** A reader who knows all the other vehicles timed the last of a batch within 15% in 84% of the test's cases, against 21% without `now`.

**Cause.** `now` moves with every third vehicle, and only its rounding hid each one.

**Fix.** Each batch's level has secret noise, which grows with the batch's own span up to 22% either way. That reader now times 51%. In traffic with a spread of 0.3 it times 69% where it timed 96%, against 39% by guessing.

**Cost.** On Porto's taxis, `now` removes 1.10% of the typical time's error, where it removed 1.14%.

**What failed.** [Five other rules](../now.md#hiding-the-last-vehicle) hid less, moved a road whose vehicles all agree, or raised more false alarms. No rule hides all, since `now` must follow a jam, and so must move with some vehicle.

**Test.** `tests/now/test_levels.py::test_that_reader_times_the_last_of_ordinary_traffic_at_under_twice_chance`. `tests/known/test_other_readers.py::test_a_reader_who_knows_the_other_vehicles_cannot_time_the_last_of_a_batch` is still expected to fail.
