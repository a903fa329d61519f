# 3440. A junction in an underpass is timed only on quick days

**Status:** fixed

**Found by:** looking for the mistake of [bug 3169](3169-toll-plaza-keeps-no-queue.md) elsewhere

**How it showed.** In drawn rides, a gap of 11 s round a junction grew to minutes in a jam. In 3 draws of 8 the answer was that of the quick days, with no label.

**Cause.** A junction is timed only across a short gap, and a jam makes the gap long.

**Fix.** A leg in a gap is doubted if it seems to take 10 s over twice what the ride's pace gives.

**Cost.** 8 more of the 54,795 legs of Porto's taxis are doubted.

**Test.** `tests/rides/test_doubts.py`.
