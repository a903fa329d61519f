# 418. After new ids, a longer export in whole minutes lost most of its new rows

**Status:** fixed

**Found by:** the independent test of the store's fixes, fourth pass

**How it showed.** A road got another's id, and its first 4,000 rows were stored. Of 200 more, 130 were "already there".
0.5.0 lost more.

**Cause.** Rows that were already stored counted in the total, but never among those that differ from the other road's
trips (407).

**Fix.** The share is of all the rows that stand at the time of a trip of the other road, whether they are stored or
not.

**Cost.** Each such import reads the stored trips of its period once more, which was not timed.

**What failed.** Taking the share of the new rows alone was not chosen: a few new rows may all agree.

**Test.** `tests/store/test_logs_and_new_ids.py::test_a_longer_export_in_whole_minutes_keeps_its_new_rows`.
