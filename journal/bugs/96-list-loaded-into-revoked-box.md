# 96. The list of hubs did not spread from the box that it revoked

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** `revoked.pem` was loaded into the revoked box. The others refused that box, but kept the
old list, on which it counted as missing.

**Cause.** Revocations are pushed and the list is fetched, and the revocation ended the link first.

**Fix.** A node that is not on its own list sends that list ahead of any revocations to a hub that has an
older one.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/secure/test_revoked_box.py`. Its script passes on an installed build.
