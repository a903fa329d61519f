# 971. Answers are missed when resting phones all begin to ask

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** On 1,000 processes, the first seconds of `rush-hour` were [40, 61 and 79% good](../fair-rivals.md#on-the-final-code). The run was 93.7% good, against 98.4% in 0.6.0.

**Cause.** Slow first replies [seem to draw pings](../second-tries.md), and each ping a resumption.

**What failed.** No fix was tried.

**Test.** `tests/known/test_overload.py::test_resting_phones_that_all_begin_to_ask_are_answered` is expected to fail. Slow simulated boxes answer 70% of a rate that they can serve once the phones have links.
On real processes, `bench.targets rush-hour` with seed 8301 shows it.
