# 820. A call that got 507 had been stored

**Status:** fixed

**Found by:** the independent test of the store, as a lead

**How it showed.** Once, with failing writes. `status` counted too few for a while.

**Cause.** If the last sync of a commit failed, the spare journal was emptied all the same, so nothing could undo it.

**Fix.** The spare is spoilt by one byte, which is put back if the sync fails. After a failure it is kept if the commit is in the store, and undoes it at once.

**Cost.** One more small write a commit. A disk that also refuses that byte's return still leaves the call stored, and an `id` makes its retry harmless.

**Test.** `tests/store/test_journal.py::test_a_commit_whose_spare_cannot_be_spoilt_is_refused_and_undone`, and the test after it.
