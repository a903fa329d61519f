# 122. An expert with one home does not learn its NAT while it is asked often

**Status:** partly fixed

**Found by:** the independent test of a cluster under load, second pass

**How it showed.** Behind NATs of 15 s, a third of the answers were missed once the questions grew rarer.

**Cause.** Any packet to the trial's home voids the trial, so the phone goes on with periods that it has not
tried.

**Fix.** A phone that has passed no trial ends one that other packets have spoilt. It then uses the shortest period, and tries again
only once a home has been quiet for a whole one. A home now heeds the latest request for a call, and not the first. With asks 17 to
23 s apart, behind NATs of 15 s, 27 to 29 of 420 were missed, against 79 to 83.

Such a phone still seldom learns its NAT. One quiet period of 13 s lets it try a longer one again. The next ask either spoils that
trial, which teaches it nothing, or is missed. In the independent test of the fixes, on real processes, 2 of 20 phones had settled on 13 s
after six minutes. After the third minute, 4 and 8 of 91 asks were missed, against 28 of 92 in 0.5.0, and none behind NATs of 35 s.
No further fix was tried.

**Cost.** Such a phone sends every 13 s until it has had the quiet for a trial.

**What failed.** Nothing.

**Test.** In `tests/routing/test_real_phones.py`: `test_an_expert_that_is_asked_often_learns_its_nat_too` and
`test_an_expert_misses_few_asks_as_they_grow_rarer_and_then_learns_its_nat`.
`tests/known/test_forgetful_nats.py`, which misses 16 of 219 asks, is expected to fail.
