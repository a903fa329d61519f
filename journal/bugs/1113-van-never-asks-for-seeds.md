# 1113. A phone that only records never asked where the boxes had gone

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** The boxes moved while a van was off. It then recorded trips, said that it was ready, and would not have called the service for 30 days.

**Cause.** A phone counted as lost only if it was not ready, had a withdrawal waiting, or had a question fail. A first deposit is none of those.

**Fix.** It is also lost while it has anything left to do and no neighbour.

**Cost.** None measured.

**Test.** `tests/enrolment/test_calling.py::test_a_node_in_trouble_calls_soon_and_then_ever_less_often`, with `no hub`
