# 664. A long journey, or a ride with a stop, was published as it ended

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** The first roads of a three-hour journey were on offer 0.5 s after its end, and so was the part of a ride before its stop.

**Cause.** A leg's age was judged before its journey was known, a trip was cut at 2 hours even within one call, and each part of a ride ended by itself.

**Fix.** Legs are put together first, and the age is that of the whole. Only a trip that has already been held for 5 minutes is cut, so a vehicle that never stops still publishes. See [one definition of a journey](../one-journey.md).

**Cost.** The part of a named journey or a ride before a stop comes out up to 20 minutes after the whole has ended.

**Test.** `tests/rides/test_one_drive.py`
