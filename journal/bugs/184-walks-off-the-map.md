# 184. Walks made up a step while their road was off the map

**Status:** fixed

**Found by:** the independent test of the clients and the store

**How it showed.** A road left the map, was driven once and walked twice, and returned. Its answer moved from 60
to 74.8 s.

**Cause.** Only the map tells walks from drives, so the three trips made a step, and none was carried over as
waiting.

**Fix.** Every trip waits while its road is off the map.

**Cost.** When the road returns, those trips are held in memory while they are learned.

**What failed.** Nothing.

**Test.** `tests/model/test_inputs.py::test_trips_on_a_road_that_is_off_the_map_make_no_step`. Its script passes
on an installed build.
