# 915. Turning deposits off and on hid sleepers for a day

**Status:** fixed

**Found by:** an earlier audit of deposits, which recorded it as a limit

**How it showed.** A phone that slept through both trusted its receipt, and others got an unlabelled `unknown`.

**Cause.** Its deposit had been turned into a withdrawal.

**Fix.** It is cut down instead, so it labels. A box whose lease has grown has phones deposit again when they next check in.

**Cost.** As for bug 604.

**What failed.** Nothing.

**Test.** `tests/deposits/test_lease_changes.py::test_so_does_a_sleepers_deposit_after_deposits_are_turned_off_and_on`.
