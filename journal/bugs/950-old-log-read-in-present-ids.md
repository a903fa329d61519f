# 950. An old log that was never imported is read in the present map's ids

**Status:** fixed

**Found by:** [the study of repeated logs](../identity.md)

**How it showed.** A map gives a road's id to another. A log in the old ids, whose rows are later than all that the device has of that road, was stored for the other road.

**Cause.** A log does not say whose ids it has. Only rows no later than the former road's last were refused.

**Fix.** A road's row notes the moment at which its id ceased to name it. The store also keeps a sample of 32 of the apps' roads, and notes when over a quarter of their ids went to other roads.
A log with new rows from before either is refused until `--map` says whose ids they are.

**Cost.** A log in the new ids needs `--map` too, if it is from before the device had them. After such a renumbering, so does one whose own ids stayed.

**What failed.** The first fix noted only the day, so rows of that very day passed. And it knew only of roads with trips.

**In 0.9.0.** The sample and its threshold are deleted. Any map that was not built after the last puts a file's earlier new rows in doubt, those with ids too.
As first built, that refused old rows even on a road that had just been added to a CSV, which an earlier guide has its reader do.
So the store keeps 8 bytes for each road of a CSV, up to 100,000, and a map that leaves every shared id its junctions and place raises no doubt.
A map that changed with the upgrade, or in which one road was redrawn, costs a `--map`.

**Test.** `tests/store/test_logs_and_new_ids.py::test_nor_one_where_only_two_ids_changed_places`, and the tests around it.
