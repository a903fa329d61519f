# 54. A revocation that was heard on a full disk was never saved

**Status:** fixed

**Found by:** the independent test of links and the node's runtime

**How it showed.** The disk was full for 5 s. After a later restart, the box admitted the revoked phone.

**Cause.** `KeptFile` logged a failed write and forgot it. The list of hubs was kept in the same way.

**Fix.** A failed write is tried again every 2 s, and when the node stops or sleeps. Meanwhile `status` warns.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_a_revocation_that_met_a_full_disk_is_saved_later`. Its script
passes on an installed build.
