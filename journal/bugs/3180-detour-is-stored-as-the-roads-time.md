# 3180. A detour is stored as the time of the road that it avoids

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/detour_is_stored_as_the_roads_time`

**How it showed.** Buses went 400 m off their way for 5 minutes. The hop of 90 s that none drove was answered as 296 s, with no label.

**Cause.** A fix that was off the way was passed over, and those before and after it were joined.

**Fix.** Such a fix ends the chain. A trip with no shape may stray by half the distance between its two stops, since its street may turn a corner.

**Cost.** One wild fix loses its leg. With no shape, a smaller detour is still stored.

**What failed.** Nothing.

**Test.** `tests/transit/test_made_up_buses.py`, and `test_with_no_shape_a_street_that_bends_is_no_detour` in `tests/transit/test_timing.py`.
