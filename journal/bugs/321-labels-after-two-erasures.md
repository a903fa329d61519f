# 321. After two restarts with erasures, every answer on an expert's former roads is labelled

**Status:** open

**Found by:** the independent test of the latest fixes

**How it showed.** An expert restarts and erases its trips, learns a slightly poorer offer, and does the same again. All of about 550
answers in the next 20 s are labelled `expert_lost`, though the best device gives them. With one restart, 1 of 546 is. 0.5.0 does the same.

**Cause.** Not traced. The offers of the earlier runs probably stay in the keeper's row.

**Fix.** None. No attempt was made.

**Cost.** None.

**What failed.** Nothing was tried.

**Test.** `tests/known/test_erased_offers.py`, expected to fail. It passes with one restart.
