# 3106. Full disks and a power cut lose a closure

**Status:** fixed

**Found by:** an independent tester, in `keepers/full_disk_drops_a_closure`

**How it showed.** The disks filled, a command to extend a closure failed, and after a power cut the road was vouched for as open.

**Cause.** A row whose successor cannot be saved is blotted, so that withdrawn figures leave the disk. That blanked notices too. So did a newer notice just after a start, with no full disk.

**Fix.** Notices have [a file of their own](../notices-at-every-box.md), in which nothing is blotted. An order leaves it only in the write that brings its successor.

**Cost.** None.

**Test.** `test_a_full_disk_leaves_the_last_notice_that_it_took` in `tests/deposits/test_box_shelf.py`. The tester's script no longer fills the disk, since its 40 roads fit in the file's last page. It passes once its command is repeated until one fails.
