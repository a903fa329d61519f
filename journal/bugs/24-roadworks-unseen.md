# 24. On 2 to 3% of roads a doubling was unseen after 16 trips

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** 16 of 600 roads still said 65 s for 120.

**Cause.** A change was tested only at the start of the open run, which may have opened by chance months
before.

**Fix.** After an alarm, the day that best parts the days into two levels is tested too. It must be plainer:
25%, and 3.5 deviations by rank.

**Cost.** None measured.

**What failed.** To look there only after an unconfirmed alarm left roads at 91 to 100 s, where a run was
confirmed but began too early. The day is now sought after every alarm, by the times and not their ranks.

**Test.** `tests/model/test_order.py::test_a_doubling_shows_on_every_road_however_its_first_days_fell`. Its
scripts pass on an installed build.
