# 1403. Many lists at once froze a box

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** Forty boxes were enrolled one by one, and the list was then copied to four that kept 5,000 zones. Those answered nothing for 4 to 9 s.

**Cause.** In one turn, a box worked out each zone's keepers by each list that it had missed.

**Fix.** Zones that see all the seats in the same order have the same keepers by every list, so each run of them is worked out once. The turn in which any list comes is still [bug 670](670-keepers-freeze.md).

**Cost.** None.

**What failed.** Stopping at the first list that takes a zone away was built first. For 4,900 zones it cut 205,800 placings only to 77,837, since the zones that stay need every list. Now there are 11,911.

**Test.** `tests/deposits/test_slices.py::test_many_lists_at_once_take_no_placing_for_each_list_and_zone`
