# 3172. `arrivals` counts a rest that is over

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/arrivals_count_a_rest_that_is_over`

**How it showed.** A punctual bus had just left a rest of 10 minutes. It was predicted for 08:28:03, and came at 08:20:30.

**Cause.** Only the arrival at each stop was kept, so the rest was spread over the next hop, and seemed to lie ahead.

**Fix.** Both times are kept. A prediction goes stretch by stretch, and leaves each rest at the later of the arrival and its departure time. So do both ends of the interval.

**Cost.** One more question to the box for each rest ahead.

**What failed.** Nothing.

**Test.** `test_a_bus_comes_when_it_is_said_to` in `tests/transit/test_made_up_buses.py`.
