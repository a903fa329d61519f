# 742. After an edition, `now` swapped a road's turns

**Status:** fixed

**Found by:** the independent test of these fixes

**How it showed.** A road moved by 0.3 m, and the way straight on then took 139 s for 41.

**Cause.** Levels were kept by an exit's place in the stored row, and a redrawn road numbers those anew.

**Fix.** A timed road numbers its exits itself, by their permanent ids.

**Cost.** None.

**Test.** `tests/now/test_levels.py::test_exits_keep_their_times_when_a_new_map_redraws_the_road`.
