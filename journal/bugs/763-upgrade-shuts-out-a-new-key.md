# 763. The upgraded service shuts out the new key of a rider who was once revoked

**Status:** fixed

**Found by:** the independent test of the changes to phones and enrolment

**How it showed.** The phone became `not_admitted` for good. The fix of 684 brought this in, and no release had it.

**Cause.** A certificate of 0.7.0's counted as older than any revocation that the service had lacked at its first start, even
an old one that it heard of late.

**Fix.** That holds only for a revocation that lists a pseudonym, and for keys that the register has when it comes. Others go
by date.

**Cost.** An authority that is still on 0.7.0 needs a right clock.

**Test.** `tests/enrolment/test_revoking.py::test_an_old_revocation_that_the_service_hears_of_late_spares_a_key_of_0_7_0s`
