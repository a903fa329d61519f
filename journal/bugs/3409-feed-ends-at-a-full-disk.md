# 3409. `hivewise feed URL` dies when the box's disk is full for a moment

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `clients/feed_ends_at_a_full_disk`

**How it showed.** The disk was full for 5 s. The command ended with a traceback, and nothing was timed from then on.

**Cause.** An error in saving its file was not caught.

**Fix.** It is reported as a box that is down is, and the rows wait in memory. A warning that cannot be written does not end the command, and one warning no longer hides the next.

**Cost.** Rows that wait in memory are lost if the command is killed before there is room.

**What failed.** Nothing.

**Test.** `test_a_feed_goes_on_after_the_disk_was_full` in `tests/transit/test_commands.py`.
