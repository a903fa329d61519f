# 1260. A long wait at a lift bridge or a level crossing was dropped

**Status:** fixed

**Found by:** the fourth independent test of the clients

**How it showed.** A bridge held up 4 rides in 10 for 7 minutes. `high_s` was 331 s for a true 750, with no label.

**Cause.** A stop of 5 minutes counted as a wait only for a ferry.

**Fix.** So does one of up to 20 minutes on a marked road of up to 500 m, or within 150 m before it (`matching/waits.py`).

**Cost.** [Parking there](1063-ferry-queue-taken-for-a-stop.md) counts too. On a longer road the map does not say where the crossing is, so such a wait is still dropped.

**What failed.** At first any stop within 500 m counted, unless a clear road was seen after it. Fixes 30 s apart show none, so an independent test made a shop's 10 minutes the bridge's time.

**Test.** `tests/rides/test_matching.py`
