# 90. A running backend went on signing with the old key after the authority was replaced

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** After `mv ca2 ca`, a backend enrolled a phone that could not start, and wrote a
`revoked.pem` that hubs refused.

**Cause.** `Authority` read its key once, and opened the ledger by its path each time.

**Fix.** Each call checks that the folder still holds the same authority, and refuses otherwise. The guide
says to restart the backend.

**Cost.** One small file is read at each call.

**What failed.** Nothing.

**Test.** `tests/secure/test_succession.py::test_a_backend_does_not_go_on_signing_with_the_old_key`. Its
script passes on an installed build.
