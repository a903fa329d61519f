# 113. After `time_zone` is corrected, trips stay in the wrong hour

**Status:** open

**Found by:** the independent test of the clients, second pass

**How it showed.** A log in UTC was imported under `time_zone = "UTC"`. After the setting was corrected, its
08:20 rush stayed on offer as hour 7, and a second import stored every row again.

**Cause.** A trip keeps only the city's wall clock, and the store does not record the zone.

**Fix.** None yet. It needs each trip's offset, which the import command drops before the node sees it, and a
rewrite of the rows when the zone changes. Until then, erase everything and import the logs again.

**Cost.** None.

**What failed.** No attempt has been made.

**Test.** `tests/store/test_clock_changes.py::test_trips_with_offsets_follow_a_corrected_time_zone`, which is
expected to fail.
