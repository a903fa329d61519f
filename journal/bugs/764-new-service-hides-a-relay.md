# 764. Replacing the service hides a phone that has just become a relay

**Status:** fixed

**Found by:** the independent test of the changes to phones and enrolment

**How it showed.** It stayed admitted, and its road was a vouched `unknown`. The fix of 683 brought this in, and no release
had it.

**Cause.** Its deposits named the service as their signer, and nothing had made it deposit again.

**Fix.** Where there is a service, the authority's own certificates have a higher generation.

**Cost.** It deposits once more. If it has not run since it got the role, its deposits go until it does.

**Test.** `tests/enrolment/test_roles.py::test_a_phone_of_the_services_that_gets_a_role_keeps_only_what_it_can_withdraw`
