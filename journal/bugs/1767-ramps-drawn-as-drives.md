# 1767. A ferry whose ramps were drives or private roads was never timed

**Status:** fixed

**Found by:** [a second test of rides and privacy](../second-test-of-rides.md)

**How it showed.** It kept the map's guess, with a label.

**Cause.** Maps left such roads out, so no ride was seen to board or to leave.

**Fix.** A service road that meets a car ferry's end is open to cars and buses, whatever its other tags. It cuts no other road.

**Cost.** One more pass over an extract that has a car ferry. Porto's map and 12 others are unchanged, so no real ramp of this kind has been tried.

**Test.** `tests/rides/test_misleading.py::test_a_ferry_is_timed_with_the_queue_on_its_ramp`.
