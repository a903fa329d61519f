# 200. A new agent did not withdraw what a phone with another map had erased

**Status:** fixed

**Found by:** the independent test of the core under load

**How it showed.** The phone lost its agent for 3 s, erased 12 roads and took another. The erased trips kept them `disputed` for
62 s, where 10 is promised.

**Cause.** For such a phone an agent finds the hubs' zones from the offers in them. A zone that had been emptied named none, and a new
agent had no earlier offers to go by.

**Fix.** Once a summary is whole, the agent withdraws each zone that another agent showed and in which the phone now has nothing.
On an installed build the script then found no reply that those trips shaped.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_new_runs.py::test_a_phone_with_another_map_that_erases_at_a_new_agent_stops_voting`.
