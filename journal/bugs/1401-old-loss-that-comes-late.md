# 1401. An old `ca lost` that reaches restored boxes late is taken for a new one

**Status:** open

**Found by:** a reading of the code for bug 1211, and then a story

**How it showed.** The operator declared a loss, and a sleeper then had a receipt. Both boxes were restored from backups that were older than the loss. Given the current list at once, they labelled.
Given it 15 s later, they vouched for a poorer answer.

**Cause.** They had had a quorum under the list before the loss, so they took it for word of the disks that they had just lost.

**Fix.** None. The sleeper's deposit comes back when its phone next runs.

**Cost.** None.

**What failed.** Nothing was built. The boxes' files and packets are those of a network in which the command has only just been run, and there the labels must end. Only the time of signing differs.
Clocks may be wrong by hours ([1204](1204-slow-clock-hides-a-loss.md)), so no rule can tell the two apart within those hours. One could refuse a loss that is over a day older than the disk.
That needs the disk's age saved, and a way out for an authority whose clock is further behind.

**Test.** `tests/known/test_keepers_limits.py::test_boxes_that_go_back_to_before_a_loss_do_not_take_it_for_word_of_that` is expected to fail.
