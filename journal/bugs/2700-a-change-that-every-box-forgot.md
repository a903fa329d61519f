# 2700. The checker blames a keeper for a change that every box has forgotten

**Status:** fixed

**Found by:** schedule 21484

**How it showed.** Two labelled replies were counted as `outdated_pool`, 56 s after the changes had their receipts.

**Cause.** Two phones changed their answers on a side with six of eight boxes, and had receipts. All six went back to old disks before the cut healed, so no box had the changes.
The phones were idle behind NATs, and their entries had forgotten them, as in [bug 1119](1119-slow-to-recover.md). They deposited again at their next check-in.
Until then a keeper from the other side pooled their old deposits, with a label. No repeat at an entry took part. The seed had passed earlier because a restored keeper took those two questions.

That breaks no promise. A change's 10 s begin when a hub that is still running learns of it, and a hub that has not started since a receipt may label an old answer for 3 minutes.
But the checker took it that any other hub could pass the change on, even one that had lost its disk.

**Fix.** In the checker alone. Once a change has its receipt, it is not overdue at a hub that was cut off if every disk that it could have reached has been lost.
A reply with no label, or after the 3 minutes, is still counted as `revived`.

**What failed.** Nothing was built in the keeper. It cannot tell this run from one in which nothing changed, so it could only refuse all of the zone's sleepers in both.

**Test.** `test_a_hub_that_was_cut_off_cannot_learn_what_every_other_has_forgotten` in `tests/check/test_news.py`. `tests/deposits/test_twins.py` shows the label and its end.
