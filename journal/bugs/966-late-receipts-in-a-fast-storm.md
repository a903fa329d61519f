# 966. A storm at five times its speed has thousands of late receipts

**Status:** open

**Found by:** the project's own measurements of 0.7.0

**How it showed.** `bench.targets storm` on 1,000 processes, with seed 8301, had [6,757 late receipts](../fair-rivals.md#on-the-final-code).

**Cause.** All the devices share one disk. A few seconds into the storm their syncs outrun it, and a keeper's write then waits 10 to 30 s. The boxes' processors keep up.
A phone repeats its record after 9 s under a new number, which begins the entry's wait for the disks anew, so no receipt comes at all.
The same world in the simulator, where each device has its own disk, has no late receipt among 47,068.

**What failed.** [Fewer syncs](../no-boxes.md) by keepers and ledgers were kept, but the phones alone still fill the disk: one run had 3,845 late receipts, 12,418 late offers and 43 late starts.
With the disks in memory, and only about 11 cores free, the phones were starved of processor time instead. That run had 875 late receipts and 251,005 late offers.
It also had 144 outdated pools, and an earlier crowded run had 8, and one outdated deposit. Those were not traced.
Repeating a record under its old number was not tried.

**Test.** `tests/known/test_overload.py::test_a_change_has_a_receipt_soon_after_slow_disks_have_saved_it` is expected to fail.
