# 3185. A restored service went unnoticed once the boxes had restarted

**Status:** fixed

**Found by:** an independent tester, with `operator/restored_service_is_missed_after_boxes_restart`

**How it showed.** A reinstall was enrolled with no warning. The old key's 60 s stayed the answer, and the rider was pooled twice.

**Cause.** A box saved its notes only when a file had changed, and could drop the register's marks at a start.

**Fix.** A box saves marks when they move, keeps them at a start, and then calls at once. Saving 0.9.0's marks would have made [bug 3187](3187-refilled-copy-refuses.md) permanent, so their rule changed too. See [how the service finds a gap](../gaps-in-the-register.md).

**Cost.** One small write at each visit that follows an enrolment. As in [bug 922](922-lost-register-misses-phones.md), the service knows nothing until a hub that knew better has called.

**Test.** `tests/enrolment/test_running.py::test_a_box_that_has_restarted_still_shows_that_the_service_was_restored`.
