# 3178. `arrivals` takes a late bus on a spur to have passed

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/late_bus_on_a_spur_is_taken_to_have_passed`

**How it showed.** A bus was 4 minutes late on its way up a spur. It was not listed at the top, and was predicted over 4 minutes early at a later stop.

**Cause.** The pass that was nearest to the timetable was chosen, as in [bug 3173](3173-spur-is-timed-far-too-fast.md).

**Fix.** The stop that the feed names decides. With none, a bus is listed if any likely pass leads to the stop. The interval then covers them all, and the arrival is `degraded`.

**Cost.** With no named stop, a bus that is on its way back from a spur may be listed for a stop that it has passed.

**What failed.** Nothing.

**Test.** `test_a_bus_comes_when_it_is_said_to` in `tests/transit/test_made_up_buses.py`.
