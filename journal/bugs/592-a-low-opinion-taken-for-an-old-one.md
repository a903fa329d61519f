# 592. The checker took an opinion from far down a row for an outdated one

**Status:** fixed

**Since 0.6.0.** Hubs record whose opinions they pooled, and the checker no longer guesses. Both cases of the test pass.

**Found by:** the `surge` trigger in CI

**How it showed.** One reply in that run had `outdated_consensus`. Its figures came out with an offer that had been replaced 19 s before.

**Cause.** A trace showed that the keeper never held that opinion. It was swamped, and pooled the experts that it could reach, which were 12th
and 47th of 53 offers. Both had been asked within the last 2 s, and give the same figures by chance. The checker tried only the best 24.

**Fix.** None. `bench.triggers` expects that one reply, by its number, asker and time, and prints it under this issue. Any other still fails.

**Cost.** None.

**What failed.** Trying every offer that is not overdue. A second reader showed that chance matches then hide real faults. Of 277 panels with the
overdue offer in this context, it would miss 203, against 52 now. Trying only the further offers that some device had sent would miss 92.
The run would have to record whose opinions were pooled.

**Test.** `tests/check/test_news.py::test_an_opinion_from_far_down_is_not_taken_for_an_old_one`, whose first case is expected to fail.
