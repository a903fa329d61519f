# 21. Equal trips shared one draw in the sample

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** A box that logs whole minutes said 24 s for a 4 s road.

**Cause.** The draw was a hash of the time and the seconds, so the sample was even over distinct values.

**Fix.** The store tells which of the equal trips each is, and `day_of` puts that into the draw. The same
trips still give the same sample in any order.

**Cost.** One BLAKE2 hash for each trip that is learned. Stored models are learned again.

**What failed.** With Python's own hash, a share of 0.333 came out as 0.317 (standard error 0.004), against
0.334 with BLAKE2.

**Test.** `tests/model/test_order.py::test_equal_trips_are_sampled_as_often_as_they_happen`, and the store's
in `tests/store/test_durability.py`. Its scripts pass on an installed build.
