# 470. After new ids, a feed of many roads in half minutes loses most of its rows

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** A map swapped the ids of the two directions of each street. Of the feed for the other direction, 13,079 of
15,000 rows were "already there", even with a `--source` of its own. So too in steps of 10 s. 0.5.0 loses as much of the
feed in half minutes, but a build from just before the fix of 463 stored it whole.

**Cause.** `_most_corrected` takes the first row of a road for fine units unless it is in whole minutes. With one or two
rows a road in a batch, the 13% that differ then pass for corrections (423).

**Fix.** Once three rows and 2% differ, a log is another road's if most of its matches prove nothing, by the table's last
rule.

**Cost.** What is left of 423 and 471 now holds for all steady logs and those in steps of 5 s or more: see the table.
A call that is in doubt reads up to 50,000 more stored trips. Importing 360,000 rows again after new ids, with 4% corrected, took 96 s
against 39 s before, on a crowded machine.

**What is left.** A log in seconds still loses rows if it agrees with the other road's in three quarters of them, and
that road's trips change from row to row, or it has only one.
Give every log its own `--source` from the start, or its rows ids.

**What failed.** No rule is free. Such a feed has the very rows of the old feed in the former ids with a tenth corrected, so any rule that
stores one doubles the other. Three rules discounted matches that chance would give. Each lost fewer rows and doubled
more in the seeded stories of `tests/store/repeated_logs.py`, all hard cases: 360 a column, with no `id`.

| A match proves nothing if | Other road's log: lost | Log goes on in new ids: lost, doubled | Old log, a tenth corrected: doubled |
| --- | --- | --- | --- |
| (0.5.0) | 33,598 | 34,459, 0 | 0 |
| (The rule of 463) | 15,118 | 17,261, 11,821 | 23,448 |
| The road's nearest other trip has its seconds. With none, as below | 5,843 | 8,367, 17,285 | 42,589 |
| That, or it is a multiple of 5 s that another road has then | 4,222 | 6,057, 17,969 | 48,450 |
| That, or it is any multiple of 5 s | 2,734 | 4,266, 20,665 | 54,834 |

**How it ended.** The store no longer guesses. It refuses a file's rows whose id has named another road at those times, until `observe --map` says whose ids they are. See [identity](../identity.md).

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_doubtful_log_is_refused_and_counts_exactly_once_its_map_is_told`.
