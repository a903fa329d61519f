# 57. A killed `ca` command made the authority call itself a copy

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After `kill -9` of a revocation, renewals were refused.

**Cause.** `revoked.pem` was replaced first, and its stamp was committed afterwards.

**Fix.** The stamp is now a file of its own. A new one is made before each commit and the old one is removed
after it, so the one that the ledger names is always there.

**Cost.** See [55](55-restored-authority-unseen.md).

**What failed.** Nothing.

**Test.** `tests/secure/test_restores.py::test_a_command_that_is_killed_leaves_no_copy`. Its script passes on
an installed build.
