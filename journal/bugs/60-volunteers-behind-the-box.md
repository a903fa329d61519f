# 60. Volunteers that reached only the box could not be asked

**Status:** fixed

**Found by:** the independent test of routing

**How it showed.** With all traffic between phones dropped, half the answers were poor in a stable period.

**Cause.** The keeper's only way to the expert was the box, which the query had visited. It referred a query
back only to an expert's home, and a hub is its own only home.

**Fix.** It also refers the query to a hub that is the way to an expert which is itself a hub. That hub asks
as the reply passes back.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/sim/test_volunteers_apart.py::test_volunteers_that_reach_only_the_box_are_asked_by_it`.
`routing/phones_cannot_reach_each_other` passes on an installed build.
