# 630. A short ride's timed legs were confirmed and dropped

**Status:** fixed

**Found by:** the independent test of rides

**How it showed.** A ride of 10 km over two roads got 200 with both legs timed, and nothing was stored.

**Cause.** The store hid the ends only of journeys with three legs or more, so shorter ones were dropped to keep them private.

**Fix.** A row's id shows that it is of a ride, and a ride has ends however short it is. Its legs are stored and withheld, and answer the rider's own questions.

**Cost.** Those roads are withheld for the rider's other trips too, as any end is.

**Test.** `tests/rides/test_riding.py::test_a_phone_keeps_a_ride_that_is_all_ends_to_itself`
