# 3187. A refilled copy of the service refused while the other was down

**Status:** fixed

**Found by:** an independent tester, with `operator/refilled_service_copy_refuses_when_other_is_down`

**How it showed.** It had every phone, but said that it had lost some as soon as the boxes turned to it.

**Cause.** A refill brought the rows, but not which lost registers they covered.

**Fix.** A copy that has read another to its end takes over that one's marks. See [how the service finds a gap](../gaps-in-the-register.md).

**Cost.** A copy that cannot read another now refuses if a box tells it of a phone that enrolled there. It used to take that for lag.

**Test.** `tests/enrolment/test_gaps.py::test_a_copy_refuses_only_while_a_phone_is_missing`.
