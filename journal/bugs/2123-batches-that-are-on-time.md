# 2123. Batches of fixes gave wrong times even when they came on time

**Status:** fixed

**Found by:** an independent test of [1764](1764-late-batches.md), with rides on Leipzig's streets that speed up, brake and wait at lights

**How it showed.** With a batch every 30 s, 12% of the legs were over a fifth and 4 s out, whether or not the batches were late. The earlier tests' rides had one speed, which hid it.

**Cause.** Only the newest fix of a batch was used, so a wait was shared among all the roads between two batches.

**Fix.** If nine in ten of a ride's batches last as long as their counts say, the recorder goes by the clock, and each such batch's fixes are spread evenly over its time. A batch whose fixes are shuffled, or are one fix twice, is used as before.

These are the shares of timed legs that were wrong, in 40 rides of 5 km. With no batches it is 0.5%.

| Batches | Before | After |
| --- | ---: | ---: |
| Of 30 s, on time | 12.1% | 0.4% |
| Of 60 s, on time | 18.6% | 0.5% |
| Of 30 s, up to 15 s late | 12.3% | 2.4% |
| The same, in rides of 1.5 km | 11.7% | 6.7% |
| Of 60 s, up to 30 s late | 18.7% | 4.4% |
| Of a recorder that writes every 10 m | 8.5 to 14.9% | 8.4 to 14.9% |

**Cost.** None was seen. The share of legs that are timed moved by a point at most.

**What failed.** With three batches in four, a recorder that goes by distance passed for one that goes by the clock, and lost a quarter more of its waits. A fix that came twice was at first spread over the gap before it.

**Test.** `tests/rides/test_misleading.py::test_a_wait_within_a_burst_counts_for_its_own_road`.
