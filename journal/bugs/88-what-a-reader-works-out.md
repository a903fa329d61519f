# 88. A reader can name homes, join aliases, and time a trip from two answers

**Status:** open

**Found by:** the readers in `bench/privacy`

**How it showed.** In the tests' small cases, a reader who is handed each rider's offers names 12.4% of homes, where 0.6% is chance. One sweep links home
to work for 4 of 200 riders who do not hide their ends. Two answers one trip apart time that trip within 2% in 13.1% of cases, against 5.8% from one.

**Cause.** Routes are mostly the quickest, so they can be followed back from where they come into view. A rider's pace and steadiness are alike in
every zone. Rounding hides most of one trip's effect on an answer, and not all.

**Fix.** None was tried in this round. [Seven other rules for the ends](../trip-ends.md) did no better, and `bench.privacy.recovery` compares the rules for rounding.

**Cost.** None.

**What failed.** Nothing new. One lead was not followed: where two maps differ on the zones, a phone has aliases by both, and the zones overlap. That may
help to join them.

**Test.** The three in `tests/known/test_readers.py`, which are long and expected to fail.
