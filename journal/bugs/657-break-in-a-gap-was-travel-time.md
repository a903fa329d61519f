# 657. A break within a gap in the fixes was stored as travel time

**Status:** fixed

**Found by:** the independent test of rides

**How it showed.** A break of 15 minutes on a road of 150 s was stored as 1,050 s. With noise, so were some stands of just over 5 minutes.

**Cause.** Any gap passed that averaged 1 m/s, even for a car.

**Fix.** A gap is a stop if it took 5 minutes more than the rider's own pace explains. See [one definition of a journey](../one-journey.md).

**Cost.** A jam of 5 minutes in a tunnel is not timed, and is hidden as a stop.

**Test.** `tests/rides/test_matching.py`
