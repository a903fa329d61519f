# 1623. Some sick boxes still cost more than a dead one

**Status:** open

**Found by:** building [the accounts](../sick-boxes.md)

**How it showed.** Phones that reach such a box label every answer, as they did for any in 0.8.0:

- It is not on every list in use, as for up to 31 days after it was added.
- It is cut off together with a few other boxes.
- It is too slow for a link, and has something to hide. Its own offers are that once their receipts have ended, after three minutes at most.

A box of 0.8.0 among later ones has all answers labelled. A later one on another protocol has the zones of its own offers labelled.

Among four boxes, one that is starved or 6 s away has 1.3 to 1.5% labelled, so `bench.sick_boxes` exits 1. In the one run that was traced, a phone of 40 had been out of touch for over 6.6 s before it left that entry.
Leaving an entry whose view is overdue, and not only one whose view came late, has not been tried.

**Cause.** An account rests on each stranded device telling that very box. An old roster may lack a new box, and in a group a device may tell only another. A warning is one bit, and names no zones.

**Fix.** None yet. A group could gather its accounts through its heartbeats, and a warning could name zones if nudges had a body.

**What failed.** Excusing a new box was rejected on paper. An expert that has never heard of it is in the asker's reach all the same, and `tests/sim/test_sick_boxes.py` has that story.
Taking a box that is too slow for a link to be dead was rejected, since it leaves out the label for a phone that has no other.

**A second reader's verdict.** These are reasons against two designs, and no proof, and others are named and untried. It stays open. Its cases cost only needless labels. A missing one is [bug 1920](1920-other-delays-that-keep-a-phone-out.md).

**Test.** `tests/known/test_sick_boxes.py`, expected to fail
