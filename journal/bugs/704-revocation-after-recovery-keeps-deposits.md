# 704. After a recovery, revoking a phone leaves its deposits

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** With no service, a phone that got a new key since the backup was revoked by name. It was refused, and
still served.

**Cause.** Nobody knew its key, as in 683.

**Fix.** The authority's own certificates bear a pseudonym too, which a ledger with a gap lists. See [what keepers
match](../what-keepers-match.md).

**Cost.** A certificate from before this release has none, so such a phone needs `ca revoke --key`.

**Test.** `tests/enrolment/test_revoking.py::test_with_no_service_a_revoked_phones_deposits_go`
