# 3186. The service refused enrolment for good after its clock was put back

**Status:** fixed

**Found by:** an independent tester, with `operator/service_clock_put_back_stops_enrolment`

**How it showed.** It started an hour fast. Once the clock was right and one phone had enrolled, it said that it had lost phones.

**Cause.** It told rows from before its start by the wall clock.

**Fix.** Marks count enrolments. See [how the service finds a gap](../gaps-in-the-register.md).

**Cost.** A gap that 0.9.0 has already noted stays until another copy fills it, since a false one looks like a true one.

**Test.** `tests/enrolment/test_gaps.py::test_a_copy_refuses_only_while_a_phone_is_missing`.
