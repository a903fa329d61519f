# 802. Wiped boxes with a shorter lease wait out only their own

**Status:** fixed

**Found by:** a reading of the rule for leases

**How it showed.** Two of three boxes are wiped and given a lease of 100 s, while the third is off and has missed an erase. It returned
after 270 s with the old lease, and served the erased answer.

**Cause.** Nobody in their reach remembered the longer lease.

**Fix.** The erased answer no longer returns, as in bug 801. A table that waits out a lease begins a new [origin](../origins.md).

Since 0.9.0 the lost deposits have their label too, since a disk that has never had a whole table waits out no lease. See [Named disks](../named-disks.md).

**Cost.** A zone that loses every disk labels until `ca lost`, even with deposits off, where it took 250 s.

**What failed.** See that entry.

**Test.** `tests/deposits/test_forgetting.py::test_an_erase_outlasts_the_memory_of_most_keepers`, and `tests/deposits/test_lost_disks.py::test_a_sleepers_deposit_counts_after_all_boxes_are_wiped_and_given_a_shorter_lease`.
