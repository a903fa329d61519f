# 276. After a past holiday, an erase left the erased roads' ids in the store

**Status:** fixed

**Found by:** the independent test of the map fixes, third pass

**How it showed.** A holiday was named for a date with one trip on each of three roads. After `erase --segment` and
`erase --everything`, all three ids were still in `observations.db` (P16). 0.5.0 left none.

**Cause.** The store lists the roads whose cells an old calendar left behind, and no erase took a road off that list.

**Fix.** An erase learns such a road afresh, so it also takes it off the list. Erasing everything empties the list.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/store/test_past_holidays.py::test_an_erase_leaves_no_id_of_a_road_on_which_a_holiday_left_a_trip_behind`.
