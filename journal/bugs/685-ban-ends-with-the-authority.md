# 685. A ban ends when the authority is replaced

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** The new authority refused a banned name, but its service enrolled that name with the revoked key.

**Cause.** Inherited marks count as expired, so they were in neither `revoked.pem` nor `delegation`.

**Fix.** `delegation` holds every mark that this authority or an earlier one has revoked.

**Cost.** 22 bytes a mark in that file.

**Test.** `tests/enrolment/test_revoking.py::test_a_ban_outlasts_the_authority`
