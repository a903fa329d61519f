# 686. The service's tokens can silence a box

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** One token enrolled a box's public key as a phone, and a second replaced it. The box's roads became
`unknown`, and `ca recover` then revoked it.

**Cause.** Keepers applied the service's lists to every record, and recovery took them for the authority's.

**Fix.** The service refuses hubs' keys. Its lists count against no box's record or link, and recovery skips them.

**Cost.** None. A thief with the service's own key can still have a relay's deposits dropped, since those bear aliases.

**Test.** `tests/enrolment/test_roles.py::test_the_service_cannot_silence_a_box_or_have_it_revoked`
