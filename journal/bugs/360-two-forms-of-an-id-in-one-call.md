# 360. Ids `1` and `1.0` counted twice if they came in one call

**Status:** fixed

**Found by:** the independent test of the store's and the clients' fixes

**How it showed.** Two exports in one command on a phone gave 13 trips for 7. 0.5.0 did the same.

**Cause.** Only the trips of earlier commits were known by the other forms of their ids.

**Fix.** A trip is known by them as soon as it has its id. That holds for an id with and without its source too.

**Cost.** Storing 100,000 trips with ids took 4.0 s of processor time (2.9 to 4.6), against 3.0 s (2.6 to 3.2). Each is
the median of six runs on a busy machine.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_both_forms_of_an_id_may_come_in_one_call`.
