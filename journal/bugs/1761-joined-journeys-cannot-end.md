# 1761. A journey that came by turns with another could not be ended

**Status:** fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Two apps sent unmarked legs by turns, and each marked its last as over. Those two legs came out alone within 20 minutes, with no trip whose end would hide them. The other 28 waited 2 hours.

**Cause.** Unmarked journeys that overlapped or followed each other were stored as one, under a name that no app had.

**Fix.** They are stored apart, and joined only to work out when they are due.

**Cost.** An app that gives each unmarked leg a name of its own has an entry stored for each, for up to 2 hours.

**Test.** `tests/store/test_unmarked_journeys.py::test_journeys_whose_legs_came_by_turns_each_end_whole`.
