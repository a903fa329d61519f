# 246. One trip moves an answer when a road that 0.5.0 set aside returns

**Status:** open

**Found by:** the independent test of the model's later fixes

**How it showed.** A road left the map under 0.5.0 with one trip waiting, and returned after the upgrade. Its
answer moved from 60 to 74.8 s.

**Cause.** Release 0.5.0 kept no count of a lost road's waiting trips.

**Fix.** None yet. To guess the count would show a trip just as well whenever the guess is wrong.

**Cost.** None.

**What failed.** No fix has been tried.

**Test.** `tests/store/test_known_limits.py::test_a_trip_waits_on_a_road_that_an_earlier_release_set_aside`, which
stands in for that release by dropping the count. It is expected to fail.
