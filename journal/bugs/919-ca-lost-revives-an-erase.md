# 919. After `ca lost`, a keeper that had missed an erase served it

**Status:** fixed

**Found by:** an earlier audit of deposits, which recorded it as a limit

**How it showed.** The erased answer was served until its lease ended.

**Cause.** The operator's word made a stale table whole.

**Fix.** A table that cannot be made whole otherwise first drops the deposits that no phone has sent it in this spell. Hubs that
differ in that take only withdrawals and replacements from each other.

**Cost.** Sleepers' deposits that survived on such disks are gone until their phones run.

**What failed.** Voiding every older deposit was rejected, since `--all` would then empty healthy zones. At first such hubs
ignored each other wholly, and a box with no quorum heard of no erase.

**Test.**
`tests/deposits/test_standing.py::test_a_keeper_that_missed_an_erase_does_not_serve_it_once_the_other_disks_are_given_up`.
