# 253. A future holiday that comes with an added road moves answers by one trip

**Status:** fixed

**Found by:** the independent test of the last store and model fixes

**How it showed.** After a past holiday was named, a start with a further, future holiday and one more road on the
map moved 53 of 60 answers. Either change alone moved none. It is a wider case of what bug 114 leaves.

**Cause.** `StoredModel._load` dropped the stored cells under any new map. The cells to keep were then learned by the
last calendar, which already had the first holiday.

**Fix.** The stored cells go with their roads to the new ids, as in bug 114.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/store/test_past_holidays.py::test_a_future_holiday_and_an_added_road_move_no_answer_by_one_trip`.
