# 2860. A new box says that it has caught up before its disk does

**Status:** fixed

**Found by:** `test_it_outlives_a_wipe_and_a_power_cut_and_no_old_disk_brings_one_back`, in CI

**How it showed.** Four new boxes all reported no zone catching up. One was killed seconds later, then the rest, and another was wiped.
When all were back, no notice was served, and every reply was labelled `catching_up`. The notices were still on two disks.

**Cause.** `init` makes tables whole in memory. A box writes that down only once it knows the hubs' clock, some seconds after it starts, and the write takes time too.
`zones_catching_up`, and so `hivewise wait`, went by memory alone. A box that was killed in between came back as one that had never caught up.
With one more disk gone, the two that were sound were no majority, so the zones [waited](../../docs/restarts.md#when-disks-are-lost), as they must.

Of 52 runs on real processes, 3 failed. In just those, the first box to be killed had no table on its disk.

**Fix.** The gauge counts a zone until the disk has taken the write that says it is whole. No message, write, receipt or label changed.
The same story, simulated with uneven starts, failed on 18 of 150 seeds before, and on none after.

**Not covered.** A receipt does not wait for that write at every keeper, so the same faults in a network's first seconds still leave its zones waiting.
`hivewise fleet` still goes by memory, since `ca lost` and `notice --list` take its count for what a box can serve.

**Test.** `test_a_new_box_that_says_it_has_caught_up_counts_as_a_disk` in `tests/deposits/test_notices.py`.
