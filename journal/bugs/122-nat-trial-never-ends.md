# 122. An expert with one home does not learn its NAT while it is asked often

**Status:** open

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** Behind NATs of 15 s, a third of the answers were missed once the questions grew rarer.

**Cause.** Any packet to the trial's home voids the trial, so the phone goes on with periods that it has not
tried.

**Fix.** None yet.

**Cost.** None.

**What failed.** Nothing was built. A phone that is sending has no silence in which to try its NAT. It could
use the shortest period until a trial has passed, and try longer ones from there, at a cost in battery that
was not measured.

**Test.** `tests/routing/test_real_phones.py::test_an_expert_that_is_asked_often_learns_its_nat_too`, which is
expected to fail. Its script was not run again.
