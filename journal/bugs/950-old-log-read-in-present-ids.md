# 950. An old log that was never imported is read in the present map's ids

**Status:** open

**Found by:** [the study of repeated logs](../identity.md)

**How it showed.** A map gives a road's id to another. A log in the old ids, whose rows are later than all that the device has of that road, is stored for the other road. `observe --map` avoids it.

**Cause.** A log does not say whose ids it has. Only rows no later than the former road's last are refused.

**What failed.** No fix was tried. Refusing every row from before the change of map was rejected on paper.

**Test.** `tests/known/test_wrong_rows.py::test_an_old_log_that_was_never_imported_goes_to_no_other_road` is expected to fail.
