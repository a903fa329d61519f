# 91. A restore undid a revocation whose certificate had since expired

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** The recovered authority renewed a key that had been revoked 60 days earlier.

**Cause.** Hubs forget a revocation once its certificate has expired, so recovery could not regain it.

**Fix.** Recovery notes how far the hub has forgotten. A key whose known certificates all ended by then is
signed again only with `ca renew --not-revoked`.

**Cost.** After a restore, an honest device whose certificate in the backup has expired may need that option.
A key that was enrolled, revoked and expired, all since the backup, is unknown to everyone, and counts as new.

**What failed.** Nothing.

**Test.** `tests/secure/test_restores.py::test_a_revocation_that_hubs_have_forgotten_is_not_undone`. Its
script passes on an installed build.
