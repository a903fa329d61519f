# 212. A box that woke from a long pause pooled a wiped phone's opinion

**Status:** fixed

**Found by:** schedule 21025, once the checker judged the age of opinions

**How it showed.** A phone was wiped, and its agent was paused 2.5 s later for 74 s. For some seconds after that,
the agent's consensus had the wiped trips.

**Cause.** A keeper lets an opinion stand while the expert's agent would have told of a change, and a hub is never
out of contact with itself. It had not yet finished probing the phone's old link.

**Fix.** For 10 s after a hub has lost track of the others, it does not take its own word for its phones.

**Cost.** In those seconds it asks its own phones for their opinions again.

**What failed.** Nothing.

**Test.**
`tests/sim/test_new_runs.py::test_an_agent_that_wakes_from_a_long_pause_pools_no_opinion_of_a_wiped_phone`. It was
seen only in the simulator.
A second reader saw a test fail with the doubt taken out. The same commit changed no older test. Its test of the standbys' turns fails if every turn is as long as the first.
