# 596. A listed relay that relays again drops the calendar that it followed as a leaf

**Status:** fixed

**Found by:** the independent test of the calendar and routing fixes

**How it showed.** With no box, one of three listed relays stopped relaying, and all other nodes got a holiday. The other two relays died, and it relayed
again. A phone that had the holiday got 140 s for 50 s, labelled `catching_up`. 0.5.0 was right.

**Cause.** By the code, only a hub renews the saved votes of listed relays.

**Fix.** The vote is gone. A relay keeps the calendar that it followed until its own files are newer.

**Cost.** None.

**What failed.** Letting each hub's greeting renew its saved vote at a leaf too. The test below passed, but real processes still said 140 s (one run), so
it was undone. The reason was not found. Perhaps the leaf heard only one of the two relays, and the other's old vote and its own outvoted that one.

**Test.** `tests/editions/test_carrying.py::test_relays_that_have_stopped_relaying_have_no_say_and_keep_what_they_learn`.
