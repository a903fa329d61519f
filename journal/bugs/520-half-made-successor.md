# 520. A successor that failed on a full disk signed revoked keys

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** `ca create --replaces` failed with 32 to 64 KB free. A retry was refused, and the half-made authority
signed a key that the old one had revoked.

**Cause.** Its key was written before it had the revocations, and nothing was removed on a failure.

**Fix.** The key is written after them, and a failure removes the new authority's files.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/secure/test_succession.py::test_a_successor_that_fails_half_way_has_no_key_and_can_be_made_again`.
