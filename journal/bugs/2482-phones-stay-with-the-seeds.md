# 2482. Phones that join with the boxes stay with the seeds

**Status:** partly fixed

**Found by:** counting each box's phones in a simulated city of 10,000 devices that all start together

**How it showed.** Four of 200 boxes held 58% of the phones when play began.

**Causes.** There are three.

| Cause | Remedy |
| --- | --- |
| A seed that knows few boxes advises itself. Among over 128 boxes a phone is not told of all that are absent, so it never asks again. | A box hands over, at once, the phones beyond twice the mean and ten more. |
| A phone with nothing to deposit rests after 2 s, and a hub gives no unasked advice in its first 3 s. | A box with such a crowd calls its phones, ever less often, unless it is strained. |
| Before `init` no box is steady. But only a linked box says so, and the few early boxes that the adviser had no link to seemed the only fit ones. | Youth does not count before `init`. |

**Measured.** With 130 boxes that start after 150 phones, the seed kept 142, and now at most 20. With 60 boxes and 340 phones that start together, the busiest box had 78 phones
with the first two remedies, and 19 with all three. The mean is 5.7.

**What is left.** Among 10,000 devices the first two remedies were not enough: 22 s in, each seed had over 1,000 phones, and a third of the phones had no hub yet.
That run was not played to its end, nor repeated with the third remedy. A box may also keep ten phones over twice the mean, which is over three times a small mean.

**Test.** `tests/sim/test_homes.py` has all three. `tests/known/test_herding.py` shows what the rest of the crowd costs.
