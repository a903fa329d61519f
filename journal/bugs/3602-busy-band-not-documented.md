# 3602. The privacy page did not say what `busy` tells

**Status:** fixed

**Found by:** an independent tester, who gave no script

**How it showed.** A coarse answer's `busy` tells any asker whether one of a lone rider's trips was at night, or else whether all were in the rush. The page did not list that.

**Cause.** The field came with the fix of [bug 3162](3162-rush-jam-at-night.md), and the page was not brought up to date.

**Fix.** [The page](../../docs/privacy.md) now lists it. Its rule still holds: the reply names no alias, and a phone gives one pace with one of three bands, and no pace by the hour.

**Cost.** The band is more than 0.9.0 told. A thief who is given it [linked no more riders](../spread.md#what-it-costs), though that was measured before the bands' edges moved ([bug 3600](3600-evening-jam-all-day.md)).

**What failed.** Nothing was tried in the code. Without the band, a rush's jam is exported for the night again.

**Test.** None is new. `test_so_is_one_whose_busy_level_tells_the_hour` in `tests/check/test_coarse.py` shows that the checker catches a finer level.
