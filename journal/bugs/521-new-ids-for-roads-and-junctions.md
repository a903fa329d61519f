# 521. New ids for roads and junctions at once set every trip aside

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A backup was restored after one map with new road ids and another with new junction ids. Its trips were
set aside, with a warning. One map that changes both does the same, as in 0.5.0. Loading the store's own map and then each later one
brings them back. Once they are set aside, the map between is not enough.
Two of the test's random sequences also set them aside when a new origin, a survey and one kind of new ids were skipped together.
Those two were not reproduced or explained.

**Cause.** A road is found by its place and length only if its id or its junctions bear that out.

**Fix in 0.6.0.** None.

**Cost.** None.

**What failed.** Taking a road's only copy that runs its way, as the roads at its ends show. On 250 random towns with service
roads, closures and turned streets, it found 10,526 of 21,368 roads, against 183. But it gave the trips of 5 of 2,701 closed or
turned roads to another road, against none.

**How it ended.** [The strict comparison](../comparing-maps.md) follows an exact copy if a road at one of its ends bears it out, and none leads elsewhere.

**Test.** `tests/maps/test_comparing.py`.
