# 291. An export that wrote its ids as `1.0` counted every trip twice

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** One blank id makes pandas write the others so. 7 trips became 13. 0.5.0 did the same.

**Cause.** Ids were compared as text.

**Fix.** For equal observations `1` and `1.0` are one id, as an id is with its source and without. Either erases the
trip once it has come with both. Ids are stored as they were sent, so those of earlier releases are known too.
A log may change its source and the form of its ids in one import.

**Cost.** None measured. A changed row under the other form of its id is a new trip, as under any other new id.

**What failed.** Nothing.

**Test.** `tests/store/test_logs_and_new_ids.py::test_an_id_is_the_same_when_an_export_writes_it_as_a_fraction`, and
`test_a_log_may_change_both_its_source_and_the_form_of_its_ids`.
