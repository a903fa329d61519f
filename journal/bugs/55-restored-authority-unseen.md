# 55. A restored authority was not seen as a copy

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After `rsync`, it signed a second key for a name. Restored from its backup of before the
upgrade, it replaced the list of hubs.

**Cause.** The ledger watched only `revoked.pem`, which enrolling a phone leaves alone, so `rsync` skipped it.
A ledger of the first format was always taken for the original.

**Fix.** Each change to the ledger makes a new empty file, whose inode and change time it records
(`pki/stamps.py`). A folder of the first format counts as a copy if its files' times show that they were put
there later. The first list of such a copy has the number 1, so it can replace none.

**Cost.** The ledger's format is 3, which 0.5.0 cannot open. Enrolling 200 phones in a loop took 6.4 to 6.9 ms
each, where it took 4.6 to 5.1 (medians of three, twice, on a busy machine). A folder of 0.3.0 or 0.4.0 that
was moved needs `ca recover --nothing-lost`, as a later one does.

**What failed.** Nothing.

**Test.** `tests/secure/test_restores.py::test_a_restore_of_only_the_files_that_differ_is_noticed`,
`tests/secure/test_upgrade.py::test_the_backup_from_before_the_upgrade_replaces_no_list`. Its scripts pass on
an installed build.
