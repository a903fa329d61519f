# 966. A storm at five times its speed has thousands of late receipts

**Status:** partly fixed

**Found by:** the project's own measurements of 0.7.0

**How it showed.** `bench.targets storm` on 1,000 processes, with seed 8301, had [6,757 late receipts](../fair-rivals.md#on-the-final-code). Two later runs on a crowded machine also had 144 and 8 outdated pools.

**Cause.** All the devices share one disk. A few seconds into the storm their syncs outrun it, and a keeper's write then waits 10 to 30 s. Slow disks in the simulator show two faults.

- An entry has one batch at a time on its way to a keeper, which replied only once that was on disk. So changes reached its memory at the pace of its syncs. With 0.9 s for each, four phones' changes were served for over 10 s. Slower disks counted as stuck, and did better.
- A phone repeats its record after 9 s under a new number, which began the entry's wait for the disks anew. So no receipt came at all

**Fix.** A keeper whose writes have lately taken over 0.25 s replies at once, and again when the batch is saved. An entry counts the disks that have saved each earlier number, gives the receipt for that, and waits up to 50 s for them.

**Cost.** A second reply to each batch while a disk is slow. An entry holds records for longer meanwhile, within the same bound.

**What failed.** [Fewer syncs](../no-boxes.md) were kept, but the phones alone still fill the disk: one run had 3,845 late receipts, 12,418 late offers and 43 late starts.
With the disks in memory, and only about 11 cores free, the phones were starved of processor time instead. That run had the 144 pools, so slow disks cannot be their only cause.
The first simulation also held each device's own record for its ledger's write, and had many outdated pools. A real node waits only 3 s for that, and with this limit 14 schedules had none.

**What is left.** A receipt cannot come before half of the keepers' disks have synced, so it is late where that takes 10 s

[Three later runs](../costs-of-0-8-0.md) on a quiet machine had a fifth as many late receipts as 0.7.0, and pooled no replaced answer. They had 1,175 to 1,789 late receipts, and 7 or 8 late starts.

**Test.** `tests/deposits/test_slow_disks.py`
