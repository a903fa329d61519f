# 702. A phone whose disk fails never sends its erase

**Status:** fixed

**Found by:** the second independent test of the operator's tools, and that of the core

**How it showed.** With a failing `fsync` or a read-only folder, `share=False` was in force and no hub was told.

**Cause.** The phone went on without its disk only if it could remove the file's note.

**Fix.** A device's own records go once the disk has refused them, or has hung for 3 s, whether or not that can be
marked.

**What is left.** If the node restarts before such a disk has taken anything, nothing shows that it ran. It is then as
after the rollback of a disk image: the control is lost, as the call warned, and the phone trusts its old receipts until
their renewal.

**Test.** `test_a_disk_that_takes_nothing_at_all_does_not_hold_a_withdrawal_back` in
`tests/deposits/test_real_nodes.py`, and one for a hung write in `tests/deposits/test_shelf.py`.
