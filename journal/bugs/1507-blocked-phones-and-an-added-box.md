# 1507. A label is missing when phones are blocked from one of two boxes, and the other was added in a cut

**Status:** open

**Found by:** [5,000 fresh schedules](../last-checks-of-0-8-0.md)

**How it showed.** In 950512 a box vouched for 0.33 while a blocked phone offered 0.48. That phone's receipt was late, and its replaced deposit was served.

**Cause.** Not traced. It shrinks to a crash of three phones, a cut in which the second box is added, and a block 5 s after the cut ends.

**Fix.** None.

**Cost.** None.

**What failed.** No fix was tried.

**Test.** `tests/known/test_fresh_schedules.py::test_a_blocked_phone_s_change_reaches_the_box_that_was_added` is expected to fail.
