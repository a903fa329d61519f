# 1402. A change of list during the upgrade hid sleepers for a lease

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Two of eight boxes were retired while all were stopped for the upgrade from 0.7.0. No disk was lost, but 11 of a sleeper's 30 roads had no answer, and `status` advised `ca lost`, which then dropped them.

**Cause.** A disk of 0.7.0 counted as [blank](../blank-tables.md) only for lists after that of its first quorum on this release. That was already the new list, so the new keepers could not count in its handover.

**Fix.** That release lost records only when a list took their zone away. So its disk counts from the last list that it held. One that has replaced another counts from the next, and only if it has had a quorum.
Either ceases to count when it hears that another disk has run in its box.

**Cost.** None.

**What failed.** Nothing.

**Test.** The two tests of lists in `tests/deposits/test_disks_of_0_7_0.py`
