# 521. New ids for roads and junctions at once set every trip aside

**Status:** open

**Found by:** the independent test of the operator's tools

**How it showed.** A backup was restored after one map with new road ids and another with new junction ids. Its trips were
set aside, with a warning. One map that changes both does the same, as in 0.5.0. Loading the store's own map and then each later one
brings them back. Once they are set aside, the map between is not enough.
Two of the test's random sequences also set them aside when a new origin, a survey and one kind of new ids were skipped together.
Those two were not reproduced or explained.

**Cause.** A road is found by its place and length only if its id or its junctions bear that out.

**Fix.** None.

**Cost.** None.

**What failed.** Taking a road's only copy that runs its way, as the roads at its ends show. On 250 random towns with service
roads, closures and turned streets, it found 10,526 of 21,368 roads, against 183. But it gave the trips of 5 of 2,701 closed or
turned roads to another road, against none.

**Test.** `tests/store/test_all_new_ids.py::test_trips_follow_new_ids_for_roads_and_junctions_at_once` is expected to fail.
