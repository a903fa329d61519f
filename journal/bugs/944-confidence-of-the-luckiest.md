# 944. Confidence is too high for the best of a crowd, and too low on a first day

**Status:** open

**Found by:** the project's own benchmark

**How it showed.** The best of 100 experts claims up to 0.28 too much. On steady roads, a device with no prior claims 0.27 and achieves 0.73.

**Cause.** A device cannot know that it will be picked from a crowd, and a reply must carry the device's own tag. A few steady trips may be luck.

**Fix.** None.

**Cost.** None.

**What failed.** [A more modest formula](../pool.md#what-failed) and [a prior that follows each trip](../history.md#the-devices-prior) were both measured, and each broke more than it mended.
Taking a first day's confidence from the trips' own spread mends the steady roads. But on ordinary ones with eight riders, lucky ones then win: the error rose from 5.8 to 7.3%, and the winner claimed 0.10 too much, against 0.01.
The first day also shows in `test_known_truth.py`. On three of five fresh sets of seeds, four trips' intervals on a steady road covered just over its limit of 97%.

**Why no formula mends the crowd.** It is the riders' pace that misleads, and not the picking. In 200 crowds of 100 riders with 24 trips each, the best claimed 0.68 whether their paces had a deviation of 0, 4 or 8%.
It was right in 0.69, 0.54 and 0.42 of them. One rider's trips look the same in all three cities, so whatever a device claims is over 0.13 out in one of them.
Only a keeper sees the riders differ. It says so in `pace_spread` and the consensus, but may not change the tag.

**A second reader's verdict.** The argument holds for a formula that has only the device's own trips. But a device can learn `pace_spread` from any reply and lower its own tag, which no promise forbids. That has not been tried.
The figure of 0.13 is measured for today's winners, and is no bound for every formula. Nothing is proved of the first day. The bug stays open.

**Test.** Both are expected to fail in `tests/known/test_model_limits.py`.
