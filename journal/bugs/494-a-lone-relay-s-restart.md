# 494. A lone listed relay did not count its saved votes after a restart

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** As in 519, and then the wrong relay restarted: 20 of 20 replies said 120 s for 41 s.

**Cause.** A relay counted votes only when another hub greeted it.

**Fix.** It counts them as it takes its listed seat.

**Cost.** As with boxes, votes from before a restart only put the date in doubt: 20 of 20 questions for it were refused as `no_route`. 0.5.0 answers them rightly.

**What failed.** Nothing.

**Test.** `tests/client/test_other_calendars.py::test_a_listed_relay_counts_the_votes_though_no_hub_greets_it`.
