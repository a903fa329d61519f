# 1760. Two restored copies of the service vouched for each other

**Status:** fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Both copies went back to backups. A box told one of its gap, and it refilled from the other, which had not yet heard. That one then refilled from the first. Reinstalls were taken, and left old keys in.

**Cause.** A copy that knew of no gap was taken to have none.

**Fix.** A copy with a gap names the rows that it wants. The other learns of them as it would from a hub, and fills the gap only if it has them.

**Cost.** If a copy is lost within half a second of its last write, and a hub had heard of that write, the service must be replaced. A copy of 0.8.0 is still believed. One that has run all along, but was cut off from the lost copy, fills no gap, though it does not count itself as having one.

**Test.** `tests/enrolment/test_revoking.py::test_two_copies_that_were_both_restored_do_not_vouch_for_each_other`.
