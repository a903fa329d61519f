# 1300. A killed `ca retire --switched-off` or `ca enrol` could not be run again

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Killed after its commit, `retire` then said that the box was not on the list, and `delegation` stayed stale, so no box heard. `enrol` refused the files that it had half handed over.

**Cause.** The service was told only if the command succeeded, and a struck box leaves no entry. `enrol` wrote the certificate first, and took any of its three files for another device's.

**Fix.** The service is told after a refusal too, and a box that is already struck counts as retired. The certificate is written last, and whole.

**Cost.** None measured.

**Test.** `tests/enrolment/test_revoking.py::test_a_killed_command_can_be_run_again` and `test_a_killed_enrolment_can_be_run_again` kill at each sync.
