# 81. A restore forgot a suspension

**Status:** partly fixed

**Found by:** the list of known limits

**How it showed.** A suspended node joined again after its data folder was restored or wiped.

**Cause.** Only the data folder knew of the suspension.

**Fix.** The stamp among the credentials keeps it too.

**Cost.** None measured.

**What failed.** If both folders are restored, nothing on the device knows of a later suspension. The node
then joins, and shares and relays nothing. Starting every restored node suspended would break the promise that
it goes on asking.

**Test.** `tests/store/test_restores.py::test_a_suspension_outlasts_a_restore_of_the_data`. It has no script.
