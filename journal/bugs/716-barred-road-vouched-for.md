# 716. A route over a street that was closed to cars was vouched for

**Status:** fixed

**Found by:** the second independent test of clients

**How it showed.** After a street became one-way, a car's route the wrong way had `vouched_share` 1, and the review file had no line for it.

**Cause.** Walkers kept the segment, so it counted as unchanged. A route never read a road's `modes`.

**Fix.** The review has the verdict `modes`. A leg on a road that is barred to the trip's mode keeps its time, but is labelled.

**Cost.** A cyclist who gives no `mode` gets a label on a cycleway. A single question about such a road is answered as before.

**Test.** `tests/model/test_routes.py::test_a_road_that_the_map_bars_to_the_trips_mode_is_not_vouched_for`.
