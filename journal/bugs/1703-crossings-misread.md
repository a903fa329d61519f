# 1703. Tram tracks were taken for a railway, and a path's lights were missed

**Status:** fixed

**Found by:** trials from other matchers' public bug reports

**How it showed.** Parking near a tram crossing made a road of 40 s take 746 s. Ten cyclists' lights added nothing to a guessed route.

**Cause.** A crossing's tracks were not read, and nor was `crossing=traffic_signals`.

**Fix.** Both are read. An older map must be built again.

**Cost.** See [rides that mislead](../misleading-rides.md).

**Test.** `tests/maps/test_service_roads_and_crossings.py`.
