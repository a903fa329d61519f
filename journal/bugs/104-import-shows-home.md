# 104. An import published the rider's home road for a moment

**Status:** partly fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** A file that was grouped by road showed the home road for half a second.

**Cause.** The first batch held that road without its neighbours, so it was no trip's end.

**Fix.** A phone's file is sorted by time before any of it is sent.

**Cost.** The command holds a phone's whole file in memory.

**What failed.** Legs of one trip that lie in separate files still arrive apart. Files are counted one by one,
so they were not merged.

**Test.** `tests/files/test_importing.py::test_a_phone_gets_a_file_that_is_grouped_by_road_in_time_order`. The
expected failure beside it has a file for each road. Its script passes on an installed build.
