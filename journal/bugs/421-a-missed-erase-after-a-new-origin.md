# 421. A missed erase of a segment was dropped after a new origin

**Status:** fixed

**Found by:** the independent test of the store's fixes, fourth pass

**How it showed.** While the store was away, a map added a road, a segment was erased, and the next map moved the
origin. The returned store kept that segment's trips. So it did after a survey with new ids. 0.5.0 did the same.

**Cause.** The erase looked for its roads only on the present map, with no landmarks (361).

**Fix.** If that fails, but the store has exactly those roads under those ids, the erase goes by the store's roads.

**Cost.** None measured. What is still dropped is listed in 361.

**What failed.** Using the store's landmarks was not chosen: the erase's map may have had other coordinates, so it could
take another road.

**Test.** `tests/store/test_restores.py::test_a_missed_erase_outlasts_a_new_origin` and the test after it.
