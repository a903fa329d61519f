# 765. A phone of the service's that is made a box leaves its deposits behind

**Status:** fixed

**Found by:** the independent test of the changes to phones and enrolment

**How it showed.** It was pooled twice, and its erase withdrew nothing, as in 617.

**Cause.** The authority refuses that change only for keys that it knows.

**Fix.** The service retires a phone's key once it is a box's. That drops the records under its aliases, and does not count
against the box.

**Cost.** None.

**Test.** `tests/enrolment/test_roles.py::test_a_phone_of_the_services_that_gets_a_role_keeps_only_what_it_can_withdraw`
