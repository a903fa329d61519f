# 901. Revoking one box stalls a network of thousands

**Status:** fixed

**Found by:** the runs of 4,000 and 10,000 boxes, and traced by the independent review of the design

**How it showed.** 4,000 boxes had a fleet share of 64% under faults. In the simulator, four revocations among 128 half-busy boxes left none steady.

**Cause.** Each hub announced a revocation, a list or a map on all its links at once, and each announcement drew answers. It also weighed all its neighbours' editions at every notice.

**Fix.** [Hubs pull news](../pulling-news.md).

**Cost.** Ten more bytes in a heartbeat at most. A list reaches all boxes in 0.75 s, where it took 0.25.

**What failed.** It is shown in the simulator, on up to 2,048 boxes. It has not been played on real sockets, where packed devices cannot be revoked.

**Test.** `tests/routing/test_spreading.py`, and `tests/editions/test_carrying.py::test_a_notice_from_every_neighbour_costs_a_few_passes_over_them`
