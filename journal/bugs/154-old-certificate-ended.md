# 154. During a replacement, `ca revoke` missed a device whose old certificate had ended

**Status:** fixed

**Found by:** the independent test of the authority's and the runtime's fixes

**How it showed.** It printed "Revoked van.", and the van kept its link with its certificate from the
successor.

**Cause.** Until the last step, nodes go by the old authority's list. That held the key only until the old
certificates ended, and only for their role.

**Fix.** A key that the successor has signed is listed until the old authority expires. Phones are told too,
unless the successor knows it only as a phone's.

**Cost.** One more entry for each device that is revoked during a replacement.

**What failed.** Nothing.

**Test.** `tests/secure/test_succession.py::test_a_device_stays_out_once_its_old_certificate_has_ended`.
Its script passes on an installed build.
