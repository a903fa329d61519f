# 407. After new ids, most of a log in whole minutes was dropped

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Two roads took 60 s in four rows of five. After one got the other's id, 654 of its 1,000 rows were
"already there", even with a `--source` of its own, and the answer doubled in 9 of 24 hours. 0.5.0 did the same.

**Cause.** A log was taken for one from before the change if over half of its rows matched (287). A source made no
difference if the stored trips had none.

**Fix.** A log is another road's if three or more rows, and 2% of them, stand in the place of stored trips: they have
those trips' id and time, but other seconds or weather, and the call lacks those trips. One or two rows with a source
cannot be a retry of rows that had none, so they are new as well.

**Cost.** Such a call reads the stored trips of its period once more, which was not timed. An old log in the old ids is
stored on the wrong road if many of its rows were corrected (423), or if it has one or two rows and a new source.

**What failed.** A higher share of matches was not chosen: roads can agree in any share, and an old log matches less
once some of its trips are erased.

**Test.** `tests/store/test_logs_and_new_ids.py::test_logs_in_whole_minutes_are_told_apart_though_most_rows_agree` and
the two after it.
