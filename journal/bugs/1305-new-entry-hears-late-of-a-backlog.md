# 1305. A new entry heard late of a backlog, so its label came after the grace

**Status:** fixed

**Found by:** the story of a long import, which failed on one seed after a reshuffle

**How it showed.** A van on a slow link published 10,000 contexts. Its box still vouched 10 s later, with most of them yet to come. Over six seeds the label began after 8.5 to 10.5 s.

**Cause.** The first large batch made the link look dead, so the phone dialled again. It handed the new link the records that were under way, but not the names of the zones still to come.

**Fix.** Those go with the records. On the same seeds the label begins by 8.5 s.

**Cost.** A few bytes for each zone, at each change of entry.

**What failed.** Doing so only for backlogs of over 256 zones changed nothing, since this one had 49.

**Test.** `tests/deposits/test_backlogs.py`, which now wants the label after 9 s.
