# 633. A closed road that returned 1 m off lost its trips

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** It was `added` under a new id, with no doubt to settle.

**Cause.** Only an exact copy was reopened.

**Fix.** `model/returning.py` allows what a survey may change, if the road's junctions bear it out. Otherwise the review file has a doubt.

**Cost.** An id that an earlier edition has already given anew is not taken back.

**Test.** `tests/store/test_joined_roads.py::test_a_road_that_returns_a_little_off_has_its_trips_again`
