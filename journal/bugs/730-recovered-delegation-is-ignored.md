# 730. The service ignores a recovered authority's `delegation`

**Status:** fixed

**Found by:** the second independent test of the operator's tools

**How it showed.** An authority was restored on a machine ten minutes slow, and revoked a box. The service called the file
older than its own.

**Cause.** The file's number came from the clock, and hubs do not hold it.

**Fix.** A file with a lower number is refused only if it also lacks revocations or a list, and brings no new one.

**Cost.** None.

**Test.** `tests/enrolment/test_revoking.py::test_the_service_takes_a_recovered_authoritys_file_but_no_older_one`
