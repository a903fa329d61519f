# 3603. A jam counts in full in the other hours of its band

**Status:** open

**Found by:** an independent tester, from the code, beside [bug 3600](3600-evening-jam-all-day.md)

**How it shows.** If the only trips on a class of road met a jam at 22:20, like roads get that jam at 03:20. So it is between noon on Saturday and 21:00 on Tuesday, or the two rushes. A route is `degraded`, but an export has no labels.

**Cause.** A phone's coarse answer tells only which of three bands its trips were in, so an asker cannot tell a jam from a road that is always slow.

**What was tried.** Moving the bands' edges mended the hours beside the rush. A night from 23:00 mended 22:20, but left 23:20 and cost good answers. Capping a pace wherever boxes find its hours busier cut the times of truly slow roads ([bug 3162](3162-rush-jam-at-night.md)).
A finer scale was not built, since it would tell when a rider travels.

**Test.** `test_nor_does_a_jam_before_midnight_slow_the_small_hours` in `tests/model/test_coarse_routes.py` is expected to fail.
