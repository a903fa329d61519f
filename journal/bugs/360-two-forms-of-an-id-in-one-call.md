# 360. Ids `1` and `1.0` counted twice if they came in one call

**Status:** fixed

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** Two exports in one command on a phone gave 13 trips for 7. 0.5.0 did the same.

**Cause.** Only the trips of earlier commits were known by the other forms of their ids.

**Fix.** A trip is known by them as soon as it has its id. That holds for an id with and without its source too.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_both_forms_of_an_id_may_come_in_one_call`.
