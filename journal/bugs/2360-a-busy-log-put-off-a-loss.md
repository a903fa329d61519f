# 2360. A busy log put off `ca lost` for ever

**Status:** fixed

**Found by:** an existing test, once a page of a pull was halved.

**How it showed.** Four boxes were wiped, and the loss was declared at once. Their zones were still labelled 80 s later, in 12 stories of 12.

**Cause.** A table is given up only after 10 s with nothing more to fetch. A page that was full of new changes counted as more to fetch, and one came about every 9 s.

**Fix.** Only reading a disk and comparing tables put a loss off. New changes do not.

**Test.** `tests/deposits/test_lost_disks.py::test_a_loss_that_is_declared_as_soon_as_the_boxes_run_ends_their_labels`
