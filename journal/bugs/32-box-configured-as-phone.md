# 32. A fog certificate with no `kind` gave a node that was ready and unheard

**Status:** fixed

**Found by:** the independent test of routing

**How it showed.** With `relay = true` it ran as a volunteer, and askers were told `unknown` of its roads.

**Cause.** A node took its own nature from `kind`, and its peers took it from the certificate. Only one of the
two mismatches was refused.

**Fix.** The node refuses to start, and names the setting.

**Cost.** A config that relied on the mismatch must be mended.

**What failed.** Nothing.

**Test.** `tests/secure/test_upkeep.py::test_a_box_that_is_configured_as_a_phone_does_not_start`. Its script
passes on an installed build.
