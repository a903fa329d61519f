# 203. A wiped phone shaped replies for 17 s if its old agent stalled

**Status:** fixed

**Found by:** the independent test of the core under load

**How it showed.** A wiped phone came online at another box, and its former agent was paused for 2 s just after. The wiped trips kept
24 roads `disputed` for 16 to 17 s, where 10 is promised.

**Cause.** An agent that had stalled since it probed the old link drew no conclusion, and did not probe again.

**Fix.** It gives the phone up once it has listened for 3 s with no stall.

**Cost.** None.

**What failed.** Probing again for a whole further turn. The stall's last packets voided that turn too, and it took 10.5 s.

**Test.** `tests/sim/test_new_runs.py::test_a_wiped_phone_stops_voting_though_its_agent_stalls_while_it_probes`.
