# 612. After any `ca lost`, a returning box trusted its own clock

**Status:** fixed

**Found by:** the independent test of keepers

**How it showed.** A box came back an hour slow, and gave a lapsed and erased deposit to its fellows.

**Cause.** News of a loss made it guess the time before it had heard anyone.

**Fix.** Such news counts only once it has a quorum, has waited for its fellows, and has no steady neighbour.

**Cost.** Up to 6 s more before such a box reads its disk.

**What failed.** Nothing.

**Test.** `tests/deposits/test_keepers_clocks.py::test_news_of_a_loss_does_not_make_a_box_trust_its_own_clock`.
