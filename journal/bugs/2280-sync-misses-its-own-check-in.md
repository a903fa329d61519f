# 2280. `sync` used its whole budget and was not done, though it had every receipt

**Status:** fixed

**Found by:** a test of phones on real processes, from the manual

**How it showed.** Of 50 calls, over UDP and TCP, 5 ran to their budget and asked for another run in 15 minutes.

**Cause.** A run is done only once a hub has answered a check-in that was sent after it began. A check-in's time is rounded down to a millisecond, so one that went at once looked older than the run. The next was a minute away.

**Fix.** The comparison allows for that millisecond.

**Test.** `tests/deposits/test_short_runs.py::test_a_check_in_within_the_millisecond_in_which_it_began_counts`.
