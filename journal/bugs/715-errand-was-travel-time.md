# 715. An errand beside the road was stored as travel time

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** Parking for 7 minutes and walking 90 m to a shop gave 488 s for a road of 50 s, and the stop was not hidden.

**Cause.** A stop needed 5 minutes within 60 m.

**Fix.** A stop is being in one place 5 minutes apart, having at most walked about between. See [one definition of a journey](../one-journey.md).

**Cost.** 44 of Porto's 1,000 taxi trips have a stop, against 39. With a fix every 10 s, 16 real tracks have 1.29% of their metres wrong, against 0.99%. One has a loop of about 200 m round a rest of 4 minutes, which now counts as a stop.

**Test.** `tests/rides/test_one_drive.py`
