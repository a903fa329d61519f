# 747. A turn's old `now` hid a jam of the whole road

**Status:** fixed

**Found by:** the independent test of these fixes

**How it showed.** Twenty-six vehicles had just taken 150 s, but the left turn had 20 s, from 12 minutes before.

**Cause.** A turn's own level was preferred at any age.

**Fix.** It gives way to the road's once it is 150 s older.

**Cost.** None.

**Test.** `tests/now/test_levels.py::test_a_turns_old_level_gives_way_to_the_roads_new_one`.
