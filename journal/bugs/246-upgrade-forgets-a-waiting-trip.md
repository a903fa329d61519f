# 246. One trip moves an answer when a road that 0.5.0 set aside returns

**Status:** open

**Found by:** the independent test of the model's later fixes

**How it showed.** A road left the map under 0.5.0 with one trip waiting, and returned after the upgrade. Its
answer moved from 60 to 74.8 s.

**Cause.** Release 0.5.0 kept neither a lost road's cells nor a count of its waiting trips.

**Fix.** None is possible that also counts the road's trips when it returns. Four trips sent in one call, and three
with a fourth sent later, leave the same store. One had published four trips and the other three, so any answer from
those trips is one trip away from one of the two. Only withholding the road until three more trips come avoids that,
and it would withhold every such road for the sake of some.

**Cost.** None.

**What failed.** Keeping a lost road's cells, which ends bug 114, helps only with roads that this release sets aside.

We then built the withholding, and tried it on a store in which 0.5.0 itself had lost four roads. Only one of them had a trip waiting, and its answer
now moves from 60 to 63.8 s. The fix withheld three of the four, one with 40 trips. Those are due on offer,
and would stay silent for good if the rider no longer drives there. So it was taken out. What the step shows is what an erase of one trip does (88).

**How it ended.** The old store lacks the fact. Format 4's counts for set-aside roads are carried over.

**Test.** `tests/store/test_known_limits.py::test_a_trip_waits_on_a_road_that_an_earlier_release_set_aside`, which
stands in for that release by dropping the count and the cells. It is expected to fail.
