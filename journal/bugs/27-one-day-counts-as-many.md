# 27. One morning alone gave a `count` of 96

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** 300 cars on one day, of which four in five met a red light.

**Cause.** The discount for a shared day was worked out for the moving trips, and then divided by their share.

**Fix.** It is worked out from the days of all trips.

**Cost.** None measured.

**What failed.** Nothing.

**Test.** `tests/model/test_order.py::test_one_day_alone_counts_as_at_most_24_trips`. Its scripts pass on an
installed build.
