# 938. The run of 4,000 boxes has false tags that nobody has explained

**Status:** fixed

**Found by:** [the run of 4,000 boxes](../second-city.md)

**How it showed.** The check found 153,013 false tags, 1,616 false `nearby` answers, and 9,962 hidden hops or asks. One machine of 80 had vanished, and the run was scored with empty tables in its place.

**Cause.** The check called an answer false whenever its model was on no record, even if that device's machine was known to be lost.
So each answer from that machine had to count as false. It had 1.25% of the devices, and ran for under two thirds of the play, and 0.9% of answers were called false.
The run of 10,000 boxes on the same build had whole records, and no false tag.

**Fix.** An answer, a pooled opinion or a `nearby` answer is left out if its model is on no record and its device's machine was lost. The report lists how many answers that leaves unchecked.
A lost machine's answers are still held to the records that it left, and any other device's to all of them. For hops the path already speaks for a lost machine.

**Cost.** None in the product, which is unchanged.

**What is not shown.** That run's replies are gone, so nobody can check them one by one, and it was not played again. [Its account](../earlier-figures.md#070-on-80-machines) still calls true tags unproved at that size.

**A second reader's verdict.** The code excuses only a model that is on no record, of a device whose machine was lost. That fits the number of false tags, and does not prove their cause.
A third found that a machine which was only paused counted as lost. It no longer does.

**Test.** `tests/check/test_lost_records.py`
