# 1002. Deposits made on 0.7.0 outlasted their service

**Status:** fixed

**Found by:** the project's own review of an earlier fix

**How it showed.** They were served for up to a lease after `ca delegate --replace`.

**Cause.** Their seals name no signer.

**Fix.** Once a service is revoked that was not at the upgrade, all such deposits are cut down.

**Cost.** That includes those of phones that the authority signed, until they next run.

**What failed.** Nothing.

**Test.** `tests/deposits/test_disks_of_0_7_0.py::test_their_deposits_name_no_signer_and_so_outlast_none`.
