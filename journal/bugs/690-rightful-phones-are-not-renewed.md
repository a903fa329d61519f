# 690. The service turns away a lapsed phone of the authority's, and a former relay's name

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** A handed-over phone that slept past its end was told to bring a token. A revoked relay's name could never
be a phone's.

**Cause.** The service could not know whether an expired certificate had been revoked. `delegation` kept every former hub's
name.

**Fix.** It now has all marks ever revoked, so it refuses a lapsed certificate only if a restore may have lost that one's.
Revoked hubs that are off the list are left out.

**Cost.** None.

**Test.** `tests/enrolment/test_revoking.py::test_a_phone_that_slept_past_the_authoritys_certificate_is_renewed` and
`tests/enrolment/test_roles.py::test_a_revoked_relays_name_can_be_a_phones`
