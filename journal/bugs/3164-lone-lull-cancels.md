# 3164. A lone expert's lull cancelled along a route

**Status:** fixed

**Found by:** an independent tester, with `model/lone_experts_lull_cancels_along_a_route`

**How it showed.** A route's `high_s` was 1,149 s, where it had taken 1,300 s.

**Cause.** Legs were tied together only if the keeper widened their intervals, and a lone expert had already widened its own.

**Fix.** That of [3163](3163-route-leaves-out-lull.md).

**Cost.** None beyond that.

**What failed.** Nothing.

**Test.** `test_a_routes_high_end_takes_in_the_time_before_a_lull` in `tests/model/test_odd_weeks.py`.
