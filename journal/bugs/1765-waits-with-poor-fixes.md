# 1765. A wait whose fixes are pushed aside is taken for a stop off the road

**Status:** open

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** Fixes drifted by 3 m, but by 20 m round one junction. Waits of 60 s there were timed in 26 to 36 rides of 40, and free runs in 37 to 40. With 10 m it was 36 to 40. With the same error all along the ride, of up to 15 m, hardly a wait was lost.

**Cause.** The rule of [1700](1700-stop-off-the-road.md) allows for the ride's usual error, and not for a worse one in one place.

**Fix.** None. Allowing for the error of the fixes just before and after would keep these waits. But a drive along an unmapped loop, with a stop on it, has those same fixes, so 1700 would return. That was not built, and the argument has had no second reader.

**Cost.** If half of the trips wait 60 s on a road of 20 s, its mean is up to 6 s too quick, by calculation. A stop that is believed adds minutes.

**Test.** Expected to fail: `tests/known/test_wrong_matches.py::test_a_wait_between_tall_buildings_is_timed`.
