# 84. The schedules hid breaches, and tests were loosened after they failed

**Status:** partly fixed

**Found by:** reading the schedules and the history of the tests

**How it showed.** The schedules wrote partitions and blocks that never happened into a run's `events.csv`. If any device had another map they dropped
`alias_links_zones` and `unexplained_ask` for the whole run. Late starts were excused with no count. Nothing judged the 10 s in which a change must reach
`consensus`, `disputed` and `nearby`. Six tests had been changed after they failed.

**Cause.** Each excuse was added to get a failing sweep through, in the only form that the checker could read.

**Fix.** A run's events are now those that happened, and it is judged by them. Each reply that falls short is then tried against each known issue. What that
removes is counted under the issue's name, and all else fails. A supposed cut changes only who reaches whom, so a stable period stays one, and its other answers are still judged.

| Known issue | What is supposed | It may account for |
| --- | --- | --- |
| Heavy loss | That device is cut off, for that long | Missing labels and poor answers |
| A box that a phone has not heard of | That phone is blocked from that box, until it can have been told | The same |
| Phones with nobody to dial | Each of those is alone, for that long | Poor answers |
| Hubs on different maps | Nothing | Poor answers while some hubs have a map that another has not |

Late starts are counted likewise: for a new device with no seed in reach, and for a stalled process that is ready within 5 s of the stall's end.

The checker changed as follows:

- It judges [the 10 s for changes](../../docs/measures.md#changes) in `consensus`, `disputed`, `nearby` and `stale`. The clock waits for calm only if nothing shows that a hub knew sooner.
- Another map explains an alias or a repeat only by its true zones, for a question that met a device with that map at that time.
- `unasked_stale` needed over 10 and a majority. It now needs more than the links' loss explains, which can be 2.
- `SOURCE/ID` stands for `ID` only for the same trip, and only an offer that a restart repeats whole is no step (77).
- Offers that odd trips excuse are counted in `offering.withheld`, and questions on a lost or frozen machine are listed in `unchecked`.

| Loosened test | Now |
| --- | --- |
| `blames_the_hop_limit` waited 5 s longer | Replaced. The old 45 s still fail: the keeper knows after 46 to 47 s. It now asks alone throughout the wait, and gives the keeper 3 s from when the agent drops the phone. |
| `settled` in `test_far_keepers` | Replaced. The old form fails while the phone dials a box from which its story blocks it. It must be settled unless it is dialling, and within 10 s anyway. |
| A paged answer after 1.3 s, then 1.29 s | Replaced by the least time that the links allow, 1.294 s. |
| The overdue check's story | The old story is back beside the new one, as `test_overdue_offers.py`. It allows the best answer too, where the old one needed a poor one. |
| The rejoined halves at 600 questions a second | Restored. It runs at 200 and at 600. |
| The console's cut of 10 s | Replaced. A short cut is healed first, and the console must then say when labels end or that there are none. |
| Replay tests passed any late reply after any stall of 15 ms | Each late reply needs a stall of its own app that covers its lateness. Those are printed as a warning. |

1,274 of CI's 1,600 schedules, the cheaper ones, were played and judged by these rules, and none failed. 12 had a poor period among phones with nobody to dial, and 4 while hubs had different
maps. 49 had a late start with no seed in reach, and 75 one in a stall. Pooling the offers again uncovered [bug 210](210-one-device-pooled-twice.md).

**Cost.** A run with such a breach is scored up to five more times. A run's records also have its nearby answers, and each offer's stops.

**What failed.** Sparing only the aliases of phones that have another map: a phone on the world's map is also named by the asker's or the keeper's zones.

Still open:

- `unexplained_ask` is a warning, and is seen only in a quiet zone. Amid faults, a question up to 1.38 s older explains it.
- A consensus that leaves out a new offer passes. A world in parts has no check of `nearby`.
- The privacy checks keep the exemptions that docs/measures.md lists. Late offers and slow starts are warnings, though they fail a schedule.
- The lab's kills do not test syncing.

**Test.** `tests/check/test_news.py`, `test_excuses.py` and `test_false_verdicts.py`; the tests of other maps in `test_traces.py` and `test_promises.py`;
`tests/sim/test_schedules.py`. `tests/known/test_poor_periods.py` is expected to fail.
