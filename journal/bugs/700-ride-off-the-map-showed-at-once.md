# 700. A ride that ended off the map was published as it ended

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** With 21 minutes beyond the map's edge, a box answered 1.6 s after the last fix.

**Cause.** The store was given only the timed legs, so the wait ran from the last of those.

**Fix.** Each leg of a ride tells the hold-back how long the ride went on after it. That is not stored with the leg.

**Cost.** None measured.

**Test.** `tests/rides/test_one_drive.py`
