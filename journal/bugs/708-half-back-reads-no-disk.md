# 708. After a power cut, keepers read no disk until most of all their fellows were back

**Status:** fixed

**Found by:** the independent test of the core

**How it showed.** Three of a road's four keepers ran, and the sleeper was not answered for.

**Cause.** The clock wanted a majority of the fellows of all a box's zones.

**Fix.** As many clocks as are over half of one zone's keepers are enough.

**Cost.** Fewer clocks that are wrong alike can misdate a disk.

**What failed.** Nothing.

**Test.** `tests/deposits/test_keepers_clocks.py::test_most_of_a_zones_keepers_are_enough_to_read_their_disks`.
