# 205. A phone went on refusing an app that asks in bursts

**Status:** fixed

**Found by:** the independent test of routing's later fixes

**How it showed.** After a flood, each trip of 30 legs had 28 refused as `busy`, to the end of the run. 0.5.0 was
back in 6 s.

**Cause.** The fix of bug 83 saved up at most three turns, so a burst never used its rate, and what was served
never grew.

**Fix.** It saves up as many as it is allowed in 2 s.

**Cost.** A phone in a surge can send a larger burst after a pause.

**What failed.** Nothing.

**Test.** `tests/routing/test_load.py::test_an_app_that_asks_in_bursts_is_soon_sent_all_of_each_after_a_flood`.
