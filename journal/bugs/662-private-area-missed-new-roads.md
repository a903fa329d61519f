# 662. A private area did not hide new roads after a survey

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** An edition moved every midpoint by 0.3 m and added a road in the circle. It was published, and an erase by area left it.

**Cause.** Unless the two maps had exactly the same coordinates, areas were drawn on the apps' map alone, which lacks new roads.

**Fix.** A sample of roads shows how the apps' coordinates stand to the network's, and `node/areas.py` carries each area across. It hides what either map puts in the circle, with the fit's error added. If nothing fits, every road that the apps' map lacks is hidden. See [the design](../rows-alone.md).

**Cost.** Up to 64 look-ups of roads for each map.

**Test.** `tests/store/test_winding.py`, and `tests/store/test_joined_roads.py::test_an_area_in_the_apps_metres_hides_a_new_road_of_a_map_in_degrees`
