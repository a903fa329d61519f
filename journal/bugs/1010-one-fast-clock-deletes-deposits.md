# 1010. One fast clock deleted deposits after a power cut

**Status:** fixed

**Found by:** the third independent test of the core

**How it showed.** Sleepers' roads were an unlabelled `unknown`.

**Cause.** A wiped box counted as agreeing with any clock. And a box with no zone was a majority by itself.

**Fix.** Only clocks that agree count. A box with no zone asks for the time, and never guesses.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/deposits/test_keepers_clocks.py::test_a_wiped_box_does_not_second_a_fast_clock`, and the test after it.
