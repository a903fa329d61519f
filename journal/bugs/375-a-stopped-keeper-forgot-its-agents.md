# 375. A runner-up was missed for over a minute if its keeper had stopped earlier

**Status:** fixed

**Found by:** the independent test under load, fourth pass

**How it showed.** Five of twelve boxes were restarted in turn, and 10 s later a road's six experts were switched off. From 15 to 30 s
after that, 65 to 88% of answers were good, though the runner-up was a box that never stopped. They were labelled. 0.5.0 has it too.

**Cause.** A keeper tells only the agents that it gave cut-offs to when those fall. A keeper that has restarted, died or handed
the zone on tells nobody, and the agents went on holding offers back until their cut-offs were due.

**Fix.** An agent asks again for any cut-offs whose keeper has restarted, is gone, or no longer keeps the zone, and holds the
offers of its linked devices to the new ones. A resting runner-up may still wait, as in [bug 58](58-resting-runner-up.md).

**Cost.** One check of each such zone, for each agent that holds its cut-offs.

**What failed.** Going by the zone's list of keepers alone. A dead keeper stays on it. Fetching the new cut-offs without applying them: a keeper
that has just started grants none, and so has none to reopen. The independent test of the routing fixes showed that in 2 of 4 runs with eleven restarts.

**Test.** `tests/sim/test_later_losses.py::test_a_runner_up_is_found_though_the_keepers_that_held_it_back_have_stopped`.

The fix shifted the packets of two other stories. `test_one_hot_question_fills_none_of_its_five_experts` allowed five seconds' capacity, but
counted for 5.25 s, and so was over on 3 of 8 seeds without the fix too. It now holds every single second to the capacity. The expected failure of
bug 319 no longer showed on its one seed, and now tries 24 more.
