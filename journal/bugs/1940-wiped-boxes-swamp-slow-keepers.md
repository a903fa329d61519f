# 1940. Many wiped boxes that return together swamp slow keepers

**Status:** fixed

**Found by:** the random schedules

**How it showed.** In 21468, 50 of 79 boxes return wiped at 36.8 s, and are starved until 40.7 s. Each has a twentieth of a core. Four receipts were late, and the run ended with 177 good answers of 188, where the schedules ask for 97%.

**Cause.** The boxes lack processor time. This was read from the kept run and its messages:

- A wiped box sweeps: it sends an empty record to every zone, to withdraw what its lost disk may have left there. The boxes deposited in 7,211 pairs of box and zone, and had offers in 61 of them.
  From 40 to 48 s, `Store` messages carried 344,701 records, counting each hop and repeat. 98% were empty. The keepers' `Pull` and `Changes` then took over, at about 8,000 messages in each 4 s until 56 s.
- The median box's load, by its heartbeats, was over 90% from 44 to 58 s, and 34% at 62 s. Links were also opened late: 3,572 ends from 52 to 60 s, against 1,089 in the 8 s before.
- From 41 to 56 s, 17 of 158 answerable questions had a good answer. Eight of the last eleven misses came before 58 s. All eleven were refusals, or answers with a label. From 64 s on every answer was good.
- The late receipts were those of the wiped boxes `f5`, `f8`, `f37` and `f55`. They came 1.2, 1.7, 2.0 and 4.0 s late.

The schedule passes with no starving (`--skip 1`), and also with starving at a fifth of a core. Each was one run.

It is only inferred that the sweeps are what fills the processors, and that real records wait behind them. Messages were counted, but not the time spent on each kind, and no run left the sweeps out.
Why the starving tips it over was not traced, nor were the late links, nor the three refusals at 61 to 63 s.

The judge found no loss, wrong answer or missing label. Two poorer answers at 39.6 s had no label, but the better offer was 2.3 s old, which is within the grace.
When the run ended at 71 s, eight boxes still had no receipt for 74 pairs of box and zone. They had no offer in any of those.

**Fix.** A box hands its sweep to [givers](../givers.md), as it does any record. For its first 3 s it waits for one, and does not take the keepers for absent.
A box's sweep is no news, so its real offers go first, and a giver that is short of time leaves the sweep with the box. The schedule then has no late receipt, and recovers. The median load is under 40% from second 54 on, where that took until 62.
The last two changes were measured only together, and with cheaper heartbeats and merging.

**What failed.** Givers alone left seven late receipts. A box that had yet to hear a quorum gave its own receipts, so it sent its sweep to stand-ins, and then to every keeper by detours. No `Give` was among the commonest messages until second 51.

**What is left.** The boxes are still 77 to 87% busy for 9 s. In the worst 3 s, givers repeat over half of their batches by detours, since their slow fellows seem blocked.

**Test.** 21468, and `test_a_box_that_has_just_started_waits_for_givers_and_sweeps_last` in `tests/deposits/test_givers.py`.
