# 202. Word of a wipe was lost in a blip of the old agent's

**Status:** fixed

**Found by:** the independent test of the core under load

**How it showed.** A phone was wiped while its former agent was off the network for 1.5 s. The wiped trips kept 24 roads `disputed`
for 30 to 37 s, where 10 is promised.

**Cause.** The notice that [bug 45](45-opinions-outlive-a-restart.md) added was sent twice, 125 ms apart, and then forgotten.

**Fix.** A hub echoes each notice, and the sender repeats it until then, at most 2 s apart and for up to 41 s. On an installed build the
script then took 3.0 s.

**Cost.** None where nothing is lost: the echo takes the place of the second copy.

**What failed.** Nothing.

**Test.** `tests/sim/test_new_runs.py::test_a_wiped_phone_stops_voting_though_its_agent_misses_the_first_word`.
