# 3168. A street of 20 km/h keeps only its quick days

**Status:** fixed

**Found by:** an independent tester, in `field/slow_street_keeps_only_its_quick_days`

**How it showed.** Traffic crawled along one block at 7 km/h on 12 days of 18. The answer was 76 s for 190, with no label.

**Cause.** Any street so slow was taken for a service road, where time below half of its speed counts as standing. Those legs were dropped, and nothing recorded it.

**Fix.** On a road that the map does not mark as a service road, any pace over 1 m/s is traffic. A true standstill there is stored as doubted, and many such label the road. See [the decision](../doubted-passes.md).

**Cost.** A slow street on which riders often stand is labelled.

**Test.** `tests/rides/test_doubts.py`.
