# 649. `now` was given for another road

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** A road that nobody drove showed 299 s.

**Cause.** An app's id stood in for a missing permanent id, and the levels kept their ids under a map that renumbered roads.

**Fix.** They are kept by the store's road, and follow it.

**Cost.** None.

**Test.** `tests/store/test_joined_roads.py::test_now_follows_its_road_to_a_new_id`, and the test before it.
