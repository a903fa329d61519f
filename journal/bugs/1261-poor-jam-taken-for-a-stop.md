# 1261. A slow jam with poor fixes was taken for a stop

**Status:** fixed

**Found by:** an independent test, as a lead

**How it showed.** At 1 m/s, with fixes 35 m out and 15 s apart, over half of such jams were dropped.

**Cause.** [The rule for scattered fixes](1061-stop-with-stray-fixes.md) asked only that they double back.

**Fix.** The line that fits them best must also get nowhere. Of 3,200 made-up jams at 1 m/s, 46 are now stops, against 704.

**Cost.** At 0.5 m/s, 16% still are, against 30%. Most of those have fixes 60 to 100 m out, which is as far as they move in 2 or 3 minutes.

**Test.** `tests/rides/test_matching.py`
