# 84. The schedules hid breaches, and tests were loosened after they failed

**Status:** partly fixed

**Found by:** reading the schedules and the history of the tests

**How it showed.** The schedules wrote partitions and blocks that never happened into a run's `events.csv`. If any device had another map they dropped
`alias_links_zones` and `unexplained_ask` for the whole run. Late starts were excused with no count.

**Cause.** Each excuse was added to get a failing sweep through, in the only form that the checker could read.

**Fix.** A run's events are now those that happened, each under its own name, and it is judged by them. If it has a missing label or a poor stable
period, the checker judges it again in memory, supposing what each known issue amounts to. What that removes is counted under the issue's name, and all else fails.

| Known issue | What is supposed | It may account for |
| --- | --- | --- |
| Heavy loss, or an unseen new address | That device is cut off, for that long | Missing labels and poor periods |
| A box that a phone has not heard of | That phone is blocked from that box, until it can have been told | The same |
| Phones with nobody to dial | Each of those is alone, for that long | Poor periods |
| Hubs on different maps | That time is not stable | Poor periods |

Late starts are counted likewise, for a stalled process and for a new device with no seed in reach. The middle of a retirement is now judged as stable.
With another map in the run, an alias may span only zones that one zone could overlap, and only that device's repeats are spared.

Of CI's 1,600 schedules, 681 were picked as those that this judges more strictly, and 519 of the cheapest were played. 29 of those have over 15 boxes, and none over 60.
It uncovered one breach that the old excuses hid: in four, only 68 to 82% of answers were near the best while hubs had different maps. That is now a known
issue. No other failed. 13 had a poor period among phones with nobody to dial, 31 a late start with no seed in reach, and 17 one in a stall.

The old forms of three loosened tests still fail. A paged answer can come in 1.294 s, so the bound of 1.3 s was wrong. A phone is unsettled while it dials homes
from which its story blocks it. A dead idle expert is given up as much as 5 s later than its test once allowed.

**Cost.** A run with such a breach is checked up to four more times.

**What failed.** Sparing only the aliases of phones that have another map: a phone on the world's map is also named by the asker's or the keeper's zones.
Not begun: the 10 s for `consensus`, `disputed` and `nearby` in `lab check`, the limits of `unasked_stale` and `unexplained_ask`, the exemptions of the checks of
privacy and offers, late replies in replay tests, and the tests of the overdue check, the rejoined halves and the console's cut.

**Test.** In `tests/sim/test_schedules.py`, `test_a_run_s_events_are_those_that_happened` and the two after it;
`tests/check/test_traces.py::test_another_map_lets_an_alias_span_two_neighbouring_zones_and_no_more`;
`tests/check/test_promises.py::test_a_device_on_another_map_excuses_only_its_own_young_repeats`. `tests/known/test_poor_periods.py` is expected to fail.
