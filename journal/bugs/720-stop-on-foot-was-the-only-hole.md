# 720. A stop on foot was the only hole in a published route

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** A driver walked round a market for 15 minutes, and only that road was withheld.

**Cause.** A stop needed 5 minutes within 60 m, and the untimed road passed for a lost leg.

**Fix.** A stop may include a walk of up to 500 m from where the rider parked, or 150 m if the ride is itself a walk. See [one definition of a journey](../one-journey.md).

**Cost.** A loop of that size at a walking pace, as in a jam round a block, is taken for a stop.

**Test.** `tests/rides/test_one_drive.py`
