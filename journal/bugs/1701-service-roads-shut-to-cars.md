# 1701. A ferry whose ramps are service roads was never timed

**Status:** fixed

**Found by:** trials from other matchers' public bug reports

**How it showed.** Twelve crossings of 2,352 s left a guess of 1,370 s.

**Cause.** Maps kept cars and buses off service roads.

**Fix.** They are open, and no other road changes. An older map must be built again.

**Cost.** See [rides that mislead](../misleading-rides.md).

**Test.** `tests/maps/test_service_roads_and_crossings.py`.
