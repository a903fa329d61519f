# 92. After `ca recover`, phones were not told that a promoted relay was revoked

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** A phone became a relay after the backup, and was revoked after the restore. A rider took it
as its hub.

**Cause.** The ledger knew it only as a phone, and filed its revocation with those that only hubs get.

**Fix.** The key of any device from before the recovery is listed for everyone.

**Cost.** After a restore, phones hold one more entry for each such device that is revoked.

**What failed.** Nothing.

**Test.** `tests/secure/test_restores.py::test_phones_hear_of_a_revoked_device_that_may_have_become_a_relay`.
Its script passes on an installed build.
