# 125. A NAT that remembers for 16 s passed the trial of an 18 s period

**Status:** partly fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** Twelve experts settled on 18 s, and about 7% of replies were `stale` or `timeout`.

**Cause.** The trial's call came 2.5 s before the period's end, so a pass proved less than the period.

**Fix.** The call comes at the period's end, and the keep-alive waits for it. The longest period, 33 s, is
still tried only to 30.5 s, since the rule for labels allows no longer silence. So a NAT that remembers for
between those passes wrongly.

**Cost.** A trial that fails leaves the phone out of reach for 2.5 s longer.

**What failed.** Nothing.

**Test.** `tests/routing/test_real_phones.py::test_an_idle_expert_learns_how_long_its_nat_remembers_it`, and
`test_a_nat_that_remembers_for_32_s_fails_the_trial_of_33`, which is expected to fail. Its script passes on an
installed build.
