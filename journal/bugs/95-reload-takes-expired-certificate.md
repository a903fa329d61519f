# 95. `reload` replaced a valid certificate with an expired one

**Status:** fixed

**Found by:** the independent test of the operator's tools, first pass

**How it showed.** Last year's `device.pem` was copied to a box, which reported success and was then shut out.

**Cause.** A reload compared name, role and key, but no dates.

**Fix.** The valid certificate stays in use, `reload` fails with the cause, and `status` warns. The
revocations beside it are still loaded.

**Cost.** None measured.

**What failed.** Nothing.

**Test.**
`tests/secure/test_upkeep.py::test_an_expired_certificate_replaces_no_valid_one_and_delays_no_revocation`. Its
script passes on an installed build.
