# 615. A forked map was given another road's time

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** A map built after an earlier one had two ids swapped. A sleeper's 15 s for 100 m was vouched for on a road of
900 m.

**Cause.** A keeper compared only the register, which both maps shared.

**Fix.** Its disk names the map's whole lineage. A map that is neither before nor after it counts as another register.

**Cost.** As for bug 616.

**What failed.** Nothing.

**Test.** `tests/deposits/test_standing.py::test_a_map_that_forks_from_the_last_serves_none_of_its_deposits_and_labels`.
