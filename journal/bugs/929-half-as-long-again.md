# 929. A road that takes half as long again often keeps its old time

**Status:** partly fixed

**Found by:** the project's own benchmark

**How it showed.** Three newer riders got such a road disputed in only 55% of cases.

**Cause.** Each had to lie 16% from the leader, and their median 35% from the older. Three trips are rounded on a grid 32% wide.

**Fix.** [The judge](../recency.md) compares weighted means. It now finds 67%, with no more false disputes.

**Cost.** None.

**What failed.** A limit that found 76% disputed 0.26% of unchanged roads on that seed, where the shipped one has about 0.15%. A finer grid would show single trips.

**Test.** `tests/model/test_large_pools.py::test_how_often_three_newcomers_get_a_road_disputed`. The rest is expected to fail in `tests/known/test_model_limits.py`.
