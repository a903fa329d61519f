# 548. After a failed `ca create --replaces`, the old authority refused to revoke

**Status:** fixed

**Found by:** the independent test of the last fixes to maps and the authority

**How it showed.** The command failed on a nearly full disk. With room again, `ca revoke` said that the successor was not in its folder.
It came with the fix of 520, and was never released.

**Cause.** The old ledger names its successor before the old `revoked.pem` is written. If that write failed, the successor was removed.

**Fix.** A whole successor stays, unless the old ledger can be read and does not name it.

**Cost.** The command then reports a failure though the successor is made. The next command writes the old `revoked.pem`.

**What failed.** Nothing.

**Test.** `tests/secure/test_succession.py::test_a_successor_stays_if_the_old_ledger_names_it_before_a_failure`.
