# 135. On a full disk, an erase of thousands of roads failed

**Status:** fixed

**Found by:** the independent test of the store's fixes

**How it showed.** An area with 3,038 driven roads could not be saved as waiting, and a restart forgot it.

**Cause.** The fix of bug 4 listed every road in the controls, beyond their reserved room.

**Fix.** A waiting erase keeps its filters, and is pinned to its roads only when another map comes, by a
reload or a start.

**Cost.** If that map comes while the disk is still full, so large an erase is in force but unsaved, which
`status` says.

**What failed.** Nothing.

**Test.** `tests/store/test_map_changes.py::test_an_erase_of_thousands_of_roads_needs_no_room_to_wait`.
