# 575. An older rider no longer bore a new one out against two vans

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** On roads of 40 s, one rider had four trips this week, one had seven of 11 weeks ago, and two vans had four with stops.
On 21 of 120 roads the consensus was over 80 s with no label, against none in 0.5.0.

**Cause.** The fix of 503 hid older experts from the vote on who met only green, and so also from its check that all have few trips.

**Fix.** An expert is left out that way only if that holds both among all experts and among the recent ones.

**Cost.** A new light is missed more often (579).

**What failed.** Nothing.

**Test.** `tests/model/test_few_uneven_trips.py::test_an_old_rider_of_more_trips_bears_a_new_one_out_against_two_vans`.
