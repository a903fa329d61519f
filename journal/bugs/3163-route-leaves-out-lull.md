# 3163. A route with lights left out a lull's earlier time

**Status:** fixed

**Found by:** an independent tester, with `model/route_leaves_out_a_lulls_earlier_time`

**How it showed.** A route's `high_s` was 1,029 s, where the quickest trip in term took 1,276 s.

**Cause.** The lull was only in a consensus's `high_s`, which a leg with stops does not use.

**Fix.** A consensus carries the lull as one factor, `lull`. A route's `high_s` is at least its time with each leg's earlier time in place of the present one.

**Cost.** A consensus is nine bytes longer.

**What failed.** Multiplying the legs' waits too made `high_s` a third too long.

**Test.** `test_a_routes_high_end_takes_in_the_time_before_a_lull` in `tests/model/test_odd_weeks.py`.
