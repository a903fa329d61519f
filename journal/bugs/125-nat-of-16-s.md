# 125. A NAT that remembers for 16 s passed the trial of an 18 s period

**Status:** fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** Twelve experts settled on 18 s, and about 7% of replies were `stale` or `timeout`.

**Cause.** The trial's call came 2.5 s before the period's end, so a pass proved less than the period.

**Fix.** The call comes at the period's end, and the keep-alive waits for it. The longest period is now 30.5 s, and not 33,
since the rule for labels allows no more silence than its trial takes.

**Cost.** A trial that fails leaves the phone out of reach for 2.5 s longer. Behind a patient NAT an idle expert
wakes 8% more often.

**What failed.** Nothing.

**Test.** In `tests/routing/test_real_phones.py`: `test_an_idle_expert_learns_how_long_its_nat_remembers_it` and
`test_a_phone_uses_no_period_that_is_longer_than_it_has_tried`. Its script passed on an installed build, before the
longest period was changed.
