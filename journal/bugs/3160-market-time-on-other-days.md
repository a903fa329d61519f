# 3160. The market's time was given to days that have no market

**Status:** fixed

**Found by:** an independent tester, with `model/market_time_is_given_to_other_days`

**How it showed.** A rider drove on Mondays in 70 s and on Wednesdays in 180 s. The other days were given 189 s, with no label.

**Cause.** The usual group had every day that was in no other, driven or not.

**Fix.** Where days differ, a device says which it knows: those with three dates, and the rest if they have three together. For another day it counts as a rider of one weekday does. So the reply is labelled only if nobody knows that day.

**Cost.** On such a road a phone shows on which days its rider drives, which may help to join its aliases. That was not measured.

**What failed.** Nothing was built and lost. Doubting those days outright would have labelled a busy street whenever two of its riders skip a day. That is done only by a device with two odd groups, whose answer has no room for a third mask.

**Test.** `test_where_days_differ_one_that_nobody_knows_is_labelled` in `tests/model/test_weekdays.py`.
