# 384. An ordinary route's interval is wider than promised

**Status:** limit

**Since 0.6.0.** It has the cause of bug 550. On a map that marks its signals, these routes cover 84 to 86%, against 85 to 89%
with no marks (seeds 1 and 54). Without marks, dropping the allowance takes routes over stops as low as 1%.

**Found by:** the project's own benchmark

**How it showed.** A trip's 80% interval should cover 77 to 84% of real trips. In `python -m bench.model.trip coverage`,
ordinary routes cover 79 to 86%, and up to 91% over 60 legs in rain. On seeds 4, 5 and 6, those in rain cover 86.6, 88.7 and
87.2%, against 82.1, 84.9 and 81.8% in 0.5.0. The error of their time is the same as it was.

**Cause.** Since the fix of bug 80, a leg with too few trips to rule out stops widens its route by an ordinary light or
crossing. Riders have few trips in rain. A few trips that all met green look the same as those on a road with no light.

**Fix.** None.

**Cost.** None.

**What failed.** Each was tried on seeds 5 and 6, over 60 legs in rain:

| Change for legs of few trips | Covers |
| --- | --- |
| Give up twice as much of the reach below the median | 88.2 and 86.5% |
| Do not allow for trips quicker than a few that all stopped | 87.5 and 85.5% |
| Do not allow for unseen stops at all | 85.4 and 81.6% |

The last undoes the fix of bug 80, which was worse: routes over stops covered as little as 1%.

**Test.** An expected failure in `tests/known/test_model_limits.py`:
`test_a_long_route_in_rain_has_an_interval_that_covers_at_most_84_percent`.
