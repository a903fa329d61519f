# 1682. On Apple's systems a power cut could undo a control

**Status:** fixed

**Found by:** a review of the manual's caveats, and of what the code relies on

**How it showed.** By reading. Controls, erased rows, deposits, notes, the ledger and the register used plain `fsync`, which leaves the drive's cache as it is.

**Cause.** Each file had its own call.

**Fix.** All go through `pki/disk.py`, which asks for `F_FULLFSYNC`, and SQLite is told to as well. The token's and a fetched edition's folders are now synced after their renaming.

**Cost.** Not measured, for want of an Apple device. The test stands in for the system call.

**Test.** `tests/store/test_full_syncs.py`
