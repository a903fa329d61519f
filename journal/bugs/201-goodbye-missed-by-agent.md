# 201. A suspended phone shaped replies for 40 s if its agent missed the goodbye

**Status:** fixed

**Found by:** the independent test of the core under load

**How it showed.** The phone's path to its agent was down for 1 s as its rider suspended it. Its other two homes got the goodbye.
Replies stayed `disputed` for 38 and 42 s, where 10 is promised.

**Cause.** A home that is not the agent did nothing with a goodbye, so the agent reported the phone until its link timed out.

**Fix.** A phone that leaves names its agents to its other homes, which tell them as they would of a restart. An agent probes the phone,
and gives it up after 3 s. On an installed build the script then took 1.6 s.

**Cost.** Two packets for each other home, and two between that home and the agent, when an expert leaves or becomes a hub.

**What failed.** Nothing.

**Test.** `tests/sim/test_new_runs.py::test_a_phone_that_leaves_stops_voting_though_its_agent_misses_the_goodbye`.
