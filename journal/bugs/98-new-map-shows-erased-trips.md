# 98. A new map put the trips of a waiting erase back on offer for a moment

**Status:** fixed

**Found by:** the independent test of the operator's tools, second pass

**How it showed.** On a full disk, 12 erased trips were on offer for 0.6 s under their road's new id.

**Cause.** The roads that a waiting erase withholds were kept under the old ids until the next upkeep.

**Fix.** They are worked out again with the new map, before anything is published.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_map_changes.py::test_an_erase_that_waits_for_the_disk_keeps_to_its_road`.
