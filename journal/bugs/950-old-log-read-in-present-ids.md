# 950. An old log that was never imported is read in the present map's ids

**Status:** partly fixed

**Found by:** [the study of repeated logs](../identity.md)

**How it showed.** A map gives a road's id to another. A log in the old ids, whose rows are later than all that the device has of that road, was stored for the other road.

**Cause.** A log does not say whose ids it has. Only rows no later than the former road's last were refused.

**Fix.** A road's row notes the day on which its id ceased to name it. A log with rows from before that day is refused until `--map` says whose ids they are.

**Cost.** A log in the new ids needs `--map` too, if it is from before the device had them.

**What failed.** Rows of that very day still pass, as a log that goes on in the new ids has just the same. So does a log none of whose ids has named a road with trips here, since the device keeps nothing of such a road.

**Test.** `tests/store/test_logs_and_new_ids.py::test_an_old_log_that_was_never_imported_goes_to_no_other_road`. The rest is expected to fail in `tests/known/test_wrong_matches.py`.
