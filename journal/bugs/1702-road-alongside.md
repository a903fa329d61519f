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

**Test.** `tests/rides/test_misleading.py`.
 What is left is expected to fail in `tests/known/test_wrong_matches.py`.
