# 904. A crowd of new phones livelocks slow boxes

**Status:** fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** Of 10,000 phones, 3,097 were unsettled 90 s after the last came.

**Cause.** Each record was sent again every 9 s under a new number, which threw away the keepers' work on it.

**Fix.** See [the pacer](../pacing.md). Fifty simulated phones settle in 58 s with 1.9 sends a record, where they took
274 s and 18. The run with 10,000 was not repeated. Phones of 0.7.0 still repeat as they did.

**Test.** `test_a_crowd_of_new_phones_does_not_livelock_slow_boxes` in `tests/deposits/test_pacing.py`.
