# 287. After new ids, a road's rows were dropped as repeats of another road's trips

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** A map gave id 6 to another road. Of that road's log, 21 of 288 rows were "already there", as they
had the time and seconds of trips that the former road 6 had. 0.5.0 did the same.

**Cause.** A trip was always known under the id that it was sent with, even where that names another road now.

**Fix.** For rows with no id of their own, it is so only in a log from before the change. That is one that matches
better by the former ids than by the present ones, and in most of its rows up to the last that does. An erase's
fingerprints also spare the equal trip of the other road.

**Cost.** None measured.

**What is left.** Rows are judged a call at a time, so a call whose few rows are all equal by chance is still taken for
a repeat. It has the same bytes as a retry from before the change. A `--source` of its own keeps such a log apart. No
rule can do better: the store and the call are the same in both cases, and one must be stored while the other must not.
The same holds for a longer log that differs from the other road's in under 2% of its rows (407).

**What failed.** Nothing was undone. Never matching by a former id was not chosen: an old log that is imported again
would then be stored on the wrong roads.

**How it ended.** The store no longer guesses. It refuses a file's rows whose id has named another road at those times, until `observe --map` says whose ids they are. See [identity](../identity.md).

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_doubtful_log_is_refused_and_counts_exactly_once_its_map_is_told`.
