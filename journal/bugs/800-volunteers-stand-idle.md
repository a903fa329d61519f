# 800. Volunteers served almost nothing for the first 7 s of a rush

**Status:** fixed

**Found by:** a story of the test suite, after a change to keepers had reshuffled it

**How it showed.** Volunteers answered 39 of 1,600 questions, and about two thirds were refused as busy. On 0.7.0 the story fails
with 10 of 16 seeds.

**Cause.** A keeper lends a reply only once each live expert is heard or lost. One whose home said `busy` was neither, and was
next asked after 7 s.

**Fix.** Such an expert is asked as often as a leader. All 16 seeds pass.

**Cost.** A few more asks, within the same budget.

**What failed.** Nothing.

**Test.** `tests/sim/test_odd_copies.py::test_no_copy_gives_one_turn_s_consensus_for_another`.
