# 971. Answers are missed when resting phones all begin to ask

**Status:** partly fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** On 1,000 processes, the first seconds of `rush-hour` were [40, 61 and 79% good](../fair-rivals.md#on-the-final-code). The run was 93.7% good, against 98.4% in 0.6.0.

**Cause.** The boxes lack the processor time for so many resumptions at once. [Pings](../second-tries.md) add to that, but are not the cause.

**What failed.** The test's story was played with one kind of work after another taken away, on one seed. Even with nothing left but one dial and the question, seven of the ten boxes were two thirds busy or more.

| Taken away | Answered |
| --- | ---: |
| Nothing | 70% |
| Second tries | 72% |
| And all pings and calls to other boxes | 80% |
| And quick repeats of a dial | 75% |
| And check-ins for the first 1.5 s | 74% |

The overload lasted a second, but the client's throttle then refused questions for three more. [It now ends with the lag](../no-added-work.md#the-clients-throttle).
What is left to try is a cheaper resumption. The misses are explicit refusals.

**Test.** `tests/known/test_overload.py::test_resting_phones_that_all_begin_to_ask_are_answered` is expected to fail. Slow simulated boxes answer 70% of a rate that they can serve once the phones have links.
On real processes, `bench.targets rush-hour` with seed 8301 shows it.
