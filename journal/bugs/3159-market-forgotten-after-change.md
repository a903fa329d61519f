# 3159. A known market day was forgotten whenever the road changed

**Status:** fixed

**Found by:** an independent tester, with `model/market_day_is_forgotten_after_roadworks`

**How it showed.** Two weeks after roadworks, Wednesday was given 79 s for 176, with no label.

**Cause.** The change dropped Wednesday's earlier trips, and with them its group. Only the groups that were left were checked.

**Fix.** A day that is known to differ is doubted while it has no figures.

**Cost.** Up to three weeks of labels on that day after each change.

**What failed.** Nothing.

**Test.** `test_a_market_day_that_a_change_has_left_with_too_few_trips_is_labelled` in `tests/model/test_weekdays.py`.
