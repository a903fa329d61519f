# 3623. An erase stalls on a disk with no room for the model's cache

**Status:** open

**Found by:** an independent tester, with `store/erase_stalls_on_a_small_disk`

**How it showed.** A box with 60,000 rows and 1.1 MB free erased 30 of its 40 roads, and stalled at 48,456 rows. The erase said that it was pending, and new observations got 507. It ended once room was made.
With 400 roads, 3.2 MB was too little.

**Cause.** The cache's log is written anew in one commit, which needs room to journal all of it. That happens when the log has outgrown its cells, and again at the end of each erase, so that no trace is left.
The tester also saw that the hashes from before a kill are never given up, since their sizes are kept only in memory.

**What failed.** The log was left to grow between slices. All 45,000 rows then went, but the last step still had no room, the erase stayed pending, and new observations still got 507. So that was taken back.
A fix must replace the log in several commits, any of which a kill may follow. That was not built.

**Test.** `tests/store/test_exact_erases.py::test_an_erase_ends_with_no_room_to_replace_the_whole_cache`, which is expected to fail.
