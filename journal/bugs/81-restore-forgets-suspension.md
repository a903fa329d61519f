# 81. A restore forgot a suspension

**Status:** fixed

**Found by:** the list of known limits

**How it showed.** A suspended node joined again after its data folder was restored or wiped.

**Cause.** Only the data folder knew of the suspension.

**Fix.** The stamp among the credentials keeps it too. So does an empty file in `DATA.marks`, beside the data folder,
which no backup of the two folders has. It is read only after a restore, and removed when the node resumes.

**Cost.** A third folder while the node is suspended. A service needs leave to write there: the documented unit now
has `StateDirectory=hivewise hivewise.marks`.

**What failed.** A restore onto another machine, or of a whole disk, leaves nothing that knows of a later suspension
(85). Starting every restored node suspended would break the promise that it goes on asking.

**Test.** `tests/store/test_restores.py::test_a_suspension_outlasts_a_restore_of_both_folders`, and
`test_a_suspension_that_was_lifted_does_not_come_back_with_a_restore`.
