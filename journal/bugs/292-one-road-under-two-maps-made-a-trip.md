# 292. After a new map, passes of one road were taken for a trip

**Status:** fixed

**Found by:** the independent test under load, third pass

**How it showed.** A phone had passes of one road from before and after new ids, dated within minutes of each other.
It withheld that road and those near it as `trip_end`: 0 of 50 contexts were on offer. It was never released.

**Cause.** Trips are found on the roads as they were driven, where a road has an entry for each map that changed its
id or description. The rule that one road twice is two observations compared those entries. A new survey under the
same id did it too.

**Fix.** Entries that were last seen as the same road have one name, and the rule compares names.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_trip_ends.py::test_passes_of_one_road_under_two_maps_are_no_trip`.
