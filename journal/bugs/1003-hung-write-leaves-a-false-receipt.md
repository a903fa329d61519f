# 1003. A hung write and a power cut left a phone with a false receipt

**Status:** fixed

**Found by:** the project's own review of an earlier fix

**How it showed.** The phone sent a change without its row, and after the restart trusted the receipt for what that had replaced.

**Cause.** Only a write that was refused marked the ledger as behind.

**Fix.** One that hangs does too, by a file of its own. A disk that takes nothing at all is [bug
702](702-failing-disk-keeps-an-erase-unsent.md).

**Cost.** None.

**What failed.** Renaming the note, as for a full disk, would race with the hung write.

**Test.** `tests/deposits/test_shelf.py::test_a_ledger_that_went_on_without_a_hung_write_is_not_trusted_after_a_crash`.
