# 1702. A motorway's times went to the street below

**Status:** partly fixed

**Found by:** trials from other matchers' public bug reports

**How it showed.** Stretches of a street limited to 40 km/h were answered with 97 km/h.

**Cause.** Only distance chose between two roads, and a receiver drifts by more than lies between them.

**Fix.** Speed has a price, and a second match that forgives drift must agree. What is left is a rider who leaves a fast road for a slow one within about 15 m of it, and comes back. A jam on the fast road has the same fixes.

**Cost.** See [rides that mislead](../misleading-rides.md).

**Second reader.** The argument holds for what it claims. Where the fixes are the same, a matcher either times a detour as a jam, or drops true jams and makes the viaduct seem quick.
It is exact only for roads that lie within the receiver's drift. At 15 m the choice is one of odds, and a better matcher may exist. The measurements also show 2% of a like road
8 m away timed wrongly, which the README had left out. So this rightly stays a bug, and is no limit.

**A second attempt.** Each cell has the percentage of the fast road that was timed in a true jam, and then in a detour, over 20 rides whose fixes drift by 5 m.

| | 0.5 m apart | 8 m | 15 m |
| --- | --- | --- | --- |
| As it is | 59, 53 | 85, 20 | 95, 6 |
| Half the price for a change of class | 59, 53 | 85, 20 | 95, 3 |
| An eighth of it | 21, 8 | 63, 18 | 95, 1 |
| Forgiving 5 m of drift, and not 10 | 59, 53 | 85, 20 | 95, 4 |
| Dropping a slow leg whose fixes have moved halfway to the street since the leg before | 49, 48 | 65, 16 | 90, 5 |

None was kept. Two gain about three roads in a hundred, at one distance. The others lose more jams than detours at 8 m, and so would make the fast road seem quick.

**Test.** `tests/rides/test_misleading.py`.
 What is left is expected to fail in `tests/known/test_wrong_matches.py`.
