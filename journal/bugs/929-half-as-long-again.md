# 929. A road that takes half as long again often keeps its old time

**Status:** partly fixed

**Found by:** the project's own benchmark

**How it showed.** Three newer riders got such a road disputed in only 55% of cases.

**Cause.** Each had to lie 16% from the leader, and their median 35% from the older. Three trips are rounded on a grid 32% wide.

**Fix.** [The judge](../recency.md) compares weighted means. It now finds 67%, with no more false disputes.

**Cost.** None.

**What failed.** A limit that found 76% disputed 0.26% of unchanged roads on that seed, where the shipped one has about 0.15%. A finer grid would show single trips.

A logistic rule over nine figures of the two groups seemed to find 83% at 0.12%. But it had learned that the benchmark draws the newcomers' trips from riders who are in the pool.
With those riders taken out, on roads of seven experts or more, it found 55%, and the plain standard error 52%. There the shipped judge finds 66%, and disputes 0.29% of unchanged roads.

Asking for a gap of 25% in place of 30% changed no verdict on seed 2. What binds is the standard error, since rounding can turn 1.5 times into 1.3.

**Test.** `tests/model/test_large_pools.py::test_how_often_three_newcomers_get_a_road_disputed`. The rest is expected to fail in `tests/known/test_model_limits.py`.
