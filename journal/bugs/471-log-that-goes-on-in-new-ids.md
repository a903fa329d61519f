# 471. A van's log that goes on in the new ids has its old rows stored again

**Status:** fixed

**Found by:** the independent test of the last fixes

**How it showed.** A van got a new map a day before a box and its detectors did. Both stamped their rows to the minute. When
the box imported the longer log, its 40 old rows were stored again, on the roads that have their ids now. A `--source`
did not help. It came with the fix of 463. 0.5.0 passes.

**Cause.** With few rows a road, all rows on roads with no match are compared with the stored trips, even those after the
last match. The new rows shared an id and a minute with trips from the detectors, and so counted as differing.

**Fix.** The drives before the first row that differs are a repeat, whatever follows, if they match at 30 or more times
and are in fine units, such as seconds. A pause of 15 minutes ends a drive.

**Cost.** Another road's log loses its first drives if they are equal to the second for that long. Of 3,360 seeded
stories (`tests/store/repeated_logs.py`), none got worse. In the 480 whose log goes on in the new ids, 11,821 rows are
doubled, against 13,129 before, and 17,261 are lost, as before. 0.5.0 doubles none of them and loses 34,459.

**What is left.** Old rows are still stored again if they are fewer, are in steps of 5 s or more, have an early
correction, or have no pause after them. Import the new rows by themselves.

**What failed.** Judging the first rows against how often the later ones agree, with no pause asked for, also mended
shorter logs. But it lost 13 rows of another road's log that agreed until a jam, and 2 new rows that were equal by
chance. Leaving out all rows after the last match was not chosen: one early match by chance would then lose its row.

**How it ended.** The store no longer guesses. It refuses a file's rows whose id has named another road at those times, until `observe --map` says whose ids they are. See [identity](../identity.md).

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_doubtful_log_is_refused_and_counts_exactly_once_its_map_is_told`.
