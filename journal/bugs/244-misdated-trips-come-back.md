# 244. Trips from a clock that was ahead turn an answer back when their dates come

**Status:** limit

**Found by:** the independent test of the model's later fixes

**How it showed.** After eight days with the clock 28 days ahead, a road went from 60 to 100 s. It said 99 s after
9 trips, 72 s after 18, and was right again after 27. Release 0.5.0 is wrong too.

**Cause.** A context is learned again when such dates come, in case the clock had been behind. Nothing records that
they were found false.

**Fix.** When the date goes back by over a week, the store notes its last trip's number, the new date and how far it
went (`node/store/rows/false_dates.py`). Whenever those trips are learned again, the later ones move back by as much (414). A
leap forward of over a week undoes only that much of the note, as the clock may have been behind, or the node off.

**Cost.** One more field in the store's state. It holds a date on which the clock was set back.

**What failed.** Dropping the note at any leap forward: a week off lost it. Two cases are left. A node that is off for
about as long as the clock was ahead has seen the same dates as one whose clock was behind and is put right. And if an
app gives false dates while the node's clock is right, there is no note.

**How it ended.** In both cases that are left, the node has seen exactly what a node with true dates would, so no design can tell them apart.

**Test.** `tests/store/test_false_dates.py`. Both cases that are left are expected failures there.
