# 1301. After a lost register, a revocation missed phones whose certificates were of 0.7.0

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** The service lost `enrolled.db`, and a sleeper was revoked by name. Its deposits were still served, even ones made after the upgrade.

**Cause.** Keepers match a name by the pseudonym in its certificate, and 0.7.0's have none. They were renewed only when due, up to 30 days later.

**Fix.** Such a certificate is due at once. An upgraded phone calls at its first start, and deposits anew under any new pseudonym.

**Cost.** One more visit and one more deposit for each phone. A phone that stays on 0.7.0 or asleep gets its pseudonym only at its next visit, and until then needs the register (bug 922).

**What failed.** At first the phone only opened new links, and sent nothing again. The test of the fixes found that.

**Test.** `tests/enrolment/test_running.py::test_a_phone_whose_certificate_has_no_pseudonym_renews_it_and_deposits_again` and
`tests/enrolment/test_revoking.py::test_a_phone_of_0_7_0s_service_is_renewed_at_once_and_then_needs_no_register`
