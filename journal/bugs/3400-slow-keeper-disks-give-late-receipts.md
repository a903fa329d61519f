# 3400. Keepers whose fsync takes 1.2 s give receipts after 17 to 25 s

**Status:** fixed

**Found by:** an independent tester, in `core/slow_keeper_disks_fail_notices`

**How it showed.** 20 of 21 erases had late receipts, and 2 of 6 notices failed.

**Cause.** A write takes two syncs. On such a disk every write was followed by a wipe and a sort, of five more, since their rests were fixed times. A write of over a second also counts as stuck, so a receipt can wait for up to three such cycles.

**Fix.** The rests follow the time of the last write. A slow disk wipes once in the time of six writes, or 15 s if that is less, and sorts once in the time of 50, or 10 minutes. A disk that writes within 0.25 s is treated as before.
In one run of the script, 27 of 27 erases then had receipts within 9.3 s. All 8 notices had theirs within 3.8 s, but they now have [a file of their own](../notices-at-every-box.md).

**Cost.** On a slow disk a withdrawn figure stays up to 15 s longer, and the order in which records came shows for longer.
The rule about stuck writes is unchanged, so a receipt can still take three writes. One that also meets a sort, about every two minutes on such a disk, can take over 10 s. That was reasoned, not seen.

**Test.** The two tests of a slow disk in `tests/deposits/test_syncs.py`.
