# 1766. A stop of under 5 minutes on a mapped road counts as its time

**Status:** open

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Three minutes on a school's service road gave that road 208 s, where it takes 27. The street beside it kept its true time.

**Cause.** The rider never left the road's line, so the fixes are those of a queue.

**Fix.** None. Dropping every wait on a service road would lose the short queues for ferries, barriers and depots, which are on such roads. Segments also do not say that they are service roads. This argument has had no second reader.

**Cost.** Questions about that road, and routes along it.

**Test.** Expected to fail: `tests/known/test_wrong_matches.py::test_a_stop_on_a_service_road_is_not_its_time`.
