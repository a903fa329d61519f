# 694. `reload` ignores a new `enrolment_trust`

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** After the service got a new TLS key, `reload` succeeded and the box lapsed.

**Cause.** The file was read once, at the start.

**Fix.** Each call uses the file as it is then. An unusable one leaves the old in force.

**Cost.** None.

**Test.** `tests/enrolment/test_calling.py::test_each_call_trusts_the_file_as_it_is_then_unless_it_is_unusable`
