# 104. An import published the rider's home road for a moment

**Status:** fixed

**Found by:** the independent test of the clients, second pass

**How it showed.** A file that was grouped by road showed the home road for half a second.

**Cause.** The first batch held that road without its neighbours, so it was no trip's end.

**Fix.** All of a command's files for a phone are merged by time before any row is sent. The receipt gives the
places of the rows that were there already, so each file is still counted apart.

**Cost.** The command holds all those files in memory. It asks for those places with a header that no app sends
(bug 285).

**What failed.** Nothing.

**Test.** `tests/files/test_importing.py::test_a_phone_gets_a_file_that_is_grouped_by_road_in_time_order`,
`test_a_phone_gets_trips_whole_from_a_file_for_each_road`, and
`tests/client/test_import_counts.py::test_files_that_a_phone_gets_merged_are_counted_apart`.
