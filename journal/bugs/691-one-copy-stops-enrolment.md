# 691. One copy's wrong clock fails half of the enrolments

**Status:** fixed

**Found by:** the independent test of certificates and enrolment

**How it showed.** Five or six phones of ten exited with "the token has expired", beside a sound copy.

**Cause.** A node took any refusal as final.

**Fix.** It asks every copy, and gives up a token only if all refuse. A token that is kept does not hold up a renewal.

**Cost.** A refusal costs a call to each copy.

**Test.** `tests/enrolment/test_calling.py::test_a_refusal_is_final_only_from_every_copy`
