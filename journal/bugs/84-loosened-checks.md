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
| 85, heavy loss | That device is cut off, for that long | Labels that are missing only for its own offers |
| 86, a box that a phone has not heard of | That phone is blocked from that box, until it can have been told | The same, and poor answers |
| 84, phones with nobody to dial | Each of those is alone, for that long | Poor answers, on a side with no box |
| 84, hubs on different maps | Nothing | Poor answers while some that served as hubs have a map that another has not |

Late starts are counted likewise: for a new or wiped device whose seeds are cut off or stopped (79), and for a stall of the
device or of the seeds in its reach (87). Loss and a step of the clock put no seed or box out of reach.

The checker changed as follows:

- It judges [the 10 s for changes](../../docs/measures.md#changes) in `consensus`, `disputed`, `nearby` and `stale`. The clock waits for calm only if nothing shows that a hub knew sooner.
- Another map explains an alias or a repeat only by its true zones, for a question that met a device with that map at that time.
- `unasked_stale` needed over 10 and a majority. It now needs more than the links' loss explains, which can be 2.
- Amid faults, any question up to 1.38 s older explained a young repeat. Now it must have reached that expert and ended without
  its answer, or else have been within a lease of a labelled repeat. With no allowance 3 of 141 runs were flagged. One was traced:
  the keeper sent a leased answer as its interim reply, renewed the lease, and gave the renewed one while a better expert was silent.
- `unpooled_offer` finds a hub that goes on leaving a new offer out of its consensus. A single reply may: the contract makes second
  opinions no part of a query. In 130 schedules, 461 of 27,483 chances to pool one were missed.
- A world in parts has its `nearby` answers checked.
- A version with no new trip is a step if its count rises. An erase excused all of its device's ends, and now only those after it.
  Steps after an erase or a restore are counted in `unchecked`, under known issue 88.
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

A floor under the share of good answers while maps differ. Two thirds was thought the least, but the known issue's own test has 52.5% of 120.

Still open:

- `unexplained_ask` and `unpooled_offer` are warnings, as are late offers and slow starts, though each fails a schedule. The first is seen
  only in a quiet zone, and the second only in unlabelled replies.
- No offer is demanded where trips may be walks or mistakes, since the contract demands one only of trips that are enough to publish. A trip's
  end is not judged where the legs join in more than one way, since it may be no end.
- The checker takes a running phone to tell a hub within 1 s. At 60% loss that can take over 10, which gave one `outdated_consensus` in 40
  schedules of such loss alone. Nothing excuses it.
- The lab's kills do not test syncing.

**Test.** `tests/check/test_news.py`, `test_new_offers.py`, `test_excuses.py` and `test_false_verdicts.py`; the tests of other maps in `test_traces.py` and `test_promises.py`;
`tests/sim/test_schedules.py`. `tests/known/test_poor_periods.py` is expected to fail.

A second reader found the excuses no wider than before, and gave the story of two maps a floor: 75% of its stable answers near the
best, of 83% measured.

With [permanent ids](../editions-in-routing.md), the excuse for hubs on different maps is gone, and so is all that another map explained
to the checker. Phones with nobody to dial remain a limit.
