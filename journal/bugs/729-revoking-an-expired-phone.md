# 729. Revoking a phone whose certificate has just ended leaves its deposits

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** With no service, the command listed nothing, and the deposits were served until they lapsed.

**Cause.** A key was listed for a day past its certificate's end, and deposits last three.

**Fix.** It is listed for three days more.

**Cost.** None.

**Test.** `tests/enrolment/test_revoking.py::test_with_no_service_a_revoked_phones_deposits_go`
