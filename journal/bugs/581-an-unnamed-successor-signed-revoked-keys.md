# 581. A failed `ca create --replaces` left a successor that missed later revocations

**Status:** fixed

**Found by:** the independent test of the fixes of 548 and 549

**How it showed.** The old ledger's disk failed during its commit. A second create was refused, and the successor signed a key that the old authority then revoked.

**Cause.** The successor had its key before the old ledger named it, and stayed if that ledger could not be read or the command was killed.

**Fix.** The key is kept as `authority.key.waiting` until the old ledger has committed. A repeated create finishes a successor that is named,
and makes any other anew. The old authority also finishes a named one when it needs it.

**Cost.** One more rename and sync in `ca create`.

**What failed.** Nothing.

**Test.** `tests/secure/test_succession.py::test_a_successor_that_the_old_ledger_does_not_name_signs_nothing`.
