# 1202. Deposits made on 0.7.0 outlasted their authority

**Status:** fixed

**Found by:** the fourth independent test of the operator's tools

**How it showed.** They were still vouched for after the last step of replacing it.

**Cause.** Their seals name no signer, and the fix of bug 1002 watched only services.

**Fix.** A keeper notes which authorities it trusted at the upgrade, and cuts all such deposits down once it drops one.

**Cost.** One field on the disk.

**What failed.** Nothing.

**Test.** `tests/deposits/test_disks_of_0_7_0.py::test_their_deposits_name_no_signer_and_so_outlast_none`
