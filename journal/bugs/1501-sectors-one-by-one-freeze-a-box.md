# 1501. A list with thousands of changes of sector froze a box

**Status:** fixed

**Found by:** the independent test of the operator's tools

**How it showed.** After 4,000 boxes were enrolled one by one, each with its sector, a box that took the list froze for 3 to 8 s and grew from 77 to 940 MB.

**Cause.** Each version in the list's history held a copy of every later change of sector.

**Fix.** A version is only its number and members. A seat's sector is looked up by that number.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/deposits/test_standing.py::test_the_history_of_boxes_that_got_their_sectors_one_by_one_grows_only_with_their_number`
