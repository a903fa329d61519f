# 3182. A station has no arrivals

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/station_has_no_arrivals`

**How it showed.** For a station's `stop_id`, `arrivals` said that no bus was on its way, while one was 3 minutes from its platform.

**Cause.** `parent_station` was not read.

**Fix.** A station stands for its platforms. A stop at which no bus or tram ever calls is an error.

**Cost.** None.

**What failed.** Nothing.

**Test.** `test_a_station_stands_for_its_platforms` in `tests/transit/test_commands.py`.
