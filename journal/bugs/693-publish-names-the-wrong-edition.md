# 693. While the authority is replaced, `ca publish` names an edition that stops new phones

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** New phones exited with "not signed by a trusted authority".

**Cause.** The command named the old authority's file, and a new phone trusts only the new one.

**Fix.** It names each authority's `edition` and `delegation`, with the service that needs it.

**Cost.** None.

**Test.** `tests/enrolment/test_revoking.py::test_publishing_names_the_edition_that_each_authoritys_service_needs`
