# 1016. Replacing one dead box of two left every zone labelled, with no sleepers

**Status:** fixed

**Found by:** the third independent test of the core

**How it showed.** The new box was listed 10 s before it started. The survivor ran throughout.

**Cause.** As one of three it had no quorum, so its spell ended, and its one disk was too few.

**Fix.** Its tables are whole again with the next quorum, if its side has held up the new list ever since that came. The same goes for
a stall of a box that is a quorum alone. No receipt can have been given in either time.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/deposits/test_handover.py::test_a_box_stays_whole_while_a_dead_ones_successor_is_listed_and_not_running`, and the test
after it.
