# 1401. An old `ca lost` that reaches restored boxes late is taken for a new one

**Status:** fixed

**Found by:** a reading of the code for bug 1211, and then a story

**How it showed.** The operator declared a loss, and a sleeper then had a receipt. Both boxes were restored from backups that were older than the loss. Given the current list at once, they labelled.
Given it 15 s later, they vouched for a poorer answer.

**Cause.** They had had a quorum under the list before the loss, so they took it for word of the disks that they had just lost.

**Fix.** A loss lists the epochs of the disks that the operator had seen, and a restored disk has a new one. See [Named disks](../named-disks.md).

**Cost.** `ca lost` needs the output of `fleet`.

**What failed.** In 0.8.0 nothing was built, since the boxes' files and packets were those of a network in which the command had only just been run. That held only while the command said nothing of which disks it meant.

**Test.** `tests/deposits/test_lost_disks.py::test_boxes_that_go_back_to_before_a_loss_do_not_take_it_for_word_of_that`.
