# 3128. After one failed call, `sync` never waits for a certificate again

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/sync_is_done_without_its_certificate`

**How it showed.** Each later run was `done` after 0.1 s, though the service was back and the certificate was about to end.

**Cause.** A failure counted as 600 s of rest.

**Fix.** A run is not done while a visit is due or under way, and it ends the wait after a failure.

**Cost.** While a visit is due and the service is down, each run uses its whole budget, and asks for another in 15 minutes.

**Test.** `test_a_sync_is_done_only_with_the_visit_that_is_due_and_does_not_wait_to_try` in `tests/enrolment/test_running.py`.
