# 706. A stand-in threw an erase away after the heal

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** A box that was cut off took a withdrawal. After the heal the erased answer was served, and vouched for.

**Cause.** It asked only its fellows to pull, and shared no zone with those keepers.

**Fix.** It pulls from a keeper of each zone that it hands over, and holds the table until that has pulled from it, through a
restart too.

**Cost.** A few more pulls. The first version had far too many: bug 803.

**What failed.** Nothing.

**Test.** `tests/deposits/test_handover.py::test_a_stand_in_that_shares_no_zone_with_the_keepers_gives_them_an_erase`.
