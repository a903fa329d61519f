# 684. Revoking a name depends on the authority's clock

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** Two hours slow, `ca revoke` said "Revoked" and revoked nobody. Two hours fast, it locked out the rider's
new key.

**Cause.** The authority's date was compared with the start of a certificate, which came from the token's clock.

**Fix.** A certificate says which revocation of its name the service last knew of. Any later one shuts it out. See [revoking
a name](../revoking-a-name.md).

**Cost.** A key that is enrolled after the command, but before the service has the new `delegation`, is revoked too.

**Test.** `tests/enrolment/test_revoking.py::test_a_name_is_revoked_by_any_clock_and_with_no_register`, and the test of
0.7.0's folders beside it.
