# 710. A join and a later split gave a road's trips to one 1.8 km away

**Status:** fixed

**Found by:** the second independent test of the clients

**How it showed.** A road of 7 s that nobody drove answered 90 s, and erasing it destroyed the other's 12 trips.

**Cause.** Shares were multiplied through revisions, and a successor did not say where on a road it lies.

**Fix.** It does now, and `CityMap.descendants` follows the stretch. Maps of 0.7.0 lack that, so for their revisions the overlap is judged by midpoints, which is exact only on a straight road.

**Cost.** Two numbers for each successor. Release 0.7.0 passes them on unread.

**Test.** `tests/store/test_joined_roads.py::test_a_join_and_a_split_give_no_trip_to_the_far_end`, and `tests/store/test_winding.py`
