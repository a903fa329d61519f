# 950. An old log that was never imported is read in the present map's ids

**Status:** partly fixed

**Found by:** [the study of repeated logs](../identity.md)

**How it showed.** A map gives a road's id to another. A log in the old ids, whose rows are later than all that the device has of that road, was stored for the other road.

**Cause.** A log does not say whose ids it has. Only rows no later than the former road's last were refused.

**Fix.** A road's row notes the moment at which its id ceased to name it. The store also keeps a sample of 32 of the apps' roads, and notes when over a quarter of their ids went to other roads.
A log with new rows from before either is refused until `--map` says whose ids they are.

**Cost.** A log in the new ids needs `--map` too, if it is from before the device had them. After such a renumbering, so does one whose own ids stayed.

**What failed.** The first fix noted only the day, so rows of that very day passed. And it knew only of roads with trips.

**What is left.** A map that gives a few ids to other roads goes unseen if none of those has trips here. To see it, the store would have to keep the whole of each former map.
Rows with ids of their own pass as an app's do, unless the same call repeats stored ones.

**Test.** `tests/store/test_logs_and_new_ids.py`: `test_an_old_log_that_was_never_imported_goes_to_no_other_road` and the two after it. The rest is expected to fail in `tests/known/test_wrong_matches.py`.

**Also left.** The independent test of the fix found two more cases, which have no test here. An old log goes to the wrong roads if 0.8.0 first starts on a CSV that is already renumbered.
And if only the junctions' ids and the origin change, the fix asks for `--map` without need.
