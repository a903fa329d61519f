# 613. One fast clock of two deleted deposits on both boxes

**Status:** fixed

**Found by:** the independent test of keepers

**How it showed.** After a power cut one box was six hours fast. Both dropped a deposit, and vouched for `unknown`.

**Cause.** Once all had spoken, the later reading won, though no majority agreed.

**Fix.** With no majority the earliest reading wins, and the spread is the clock's doubt. A deposit is cut down that much before
it lapses. See [Ends of records](../ends-of-records.md).

**Cost.** A deposit within the doubt of its end loses its figures, and labels instead.

**What failed.** The model check showed that a doubt which ends with its era misdates a disk that slept through it. Doubts now add
up.

**Test.** `tests/deposits/test_keepers_clocks.py::test_of_two_clocks_that_disagree_neither_ends_a_deposit_unlabelled`.
