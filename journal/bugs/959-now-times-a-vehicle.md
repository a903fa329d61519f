# 959. A box's `now` times one vehicle for a reader who knows the others

**Status:** open

**Found by:** [the study of `now`](../now.md)

**How it showed.** A reader who knows all the other vehicles times the last of a batch within 15% in 84% of the test's cases, against 21% without `now`.

**Cause.** `now` moves with every third vehicle, and only its rounding hides each one.

**What failed.** No fix was tried.

**Test.** `tests/known/test_other_readers.py::test_a_reader_who_knows_the_other_vehicles_cannot_time_the_last_of_a_batch` is expected to fail.
