# 3114. Full disks and a power cut lose a deposit that had its receipt

**Status:** fixed

**Found by:** an independent tester, with `keepers/full_disks_lose_a_receipted_deposit`

**How it showed.** A phone added roads to a zone while the keepers' disks were full, and stopped. After a power cut its unchanged answers were gone.

**Cause.** A keeper that could not save a later record overwrote all the saved figures if any answer differed. Adding a road changes the zone's coarse answers, so nearly every change did that.

**Fix.** It overwrites only the answers that the later record drops or changes ([decision](../trimmed-deposits.md)). The same holds for a record that comes before the disk has been read.

**Cost.** An answer that the phone has replaced is still lost with the power, until the phone runs. It counts for labels.

**Test.** `test_a_disk_that_fills_at_any_step_loses_what_was_erased_and_no_more` in `tests/deposits/test_erasing.py`, which also kills the keeper at any step.
