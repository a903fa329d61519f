# 121. An idle expert kept its links to homes that had crashed and were back

**Status:** fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** From 15 to 50 s after two of a van's three homes restarted, half the answers or more were
poor.

**Cause.** A keep-alive to a home that is no agent needs no reply for 224 s, and the boxes were never reported
absent. Keepers went on asking through them.

**Fix.** A restarted hub tells every other. An agent passes that on to its experts that have the hub as a
home, and they probe the link.

**Cost.** Those experts' radios wake.

**What failed.** Nothing.

**Test.**
`tests/sim/test_new_runs.py::test_an_idle_expert_drops_its_links_to_homes_that_crashed_and_are_back`. Its
script passes on an installed build.
