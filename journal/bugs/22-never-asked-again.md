# 22. After one missed ask, a phone was never asked for an opinion again

**Status:** fixed

**Found by:** the independent test of routing

**How it showed.** Two phones were frozen for 2 s. The wrong answer that they contradicted then went
undisputed, 900 times of 900.

**Cause.** An expert's mark of failure was cleared only when it was asked as the best one left, or published.

**Fix.** The mark keeps queries from waiting for 5 s only, and ends sooner if the expert is heard.

**Cost.** While a dead expert still counts as present, one query in each 5 s waits for it before the runner-up
is asked.

**What failed.** Nothing.

**Test.**
`tests/sim/test_lost_experts.py::test_experts_that_missed_an_ask_are_asked_for_their_opinions_again`.
`routing/second_opinions_never_asked_again` passes on an installed build.
