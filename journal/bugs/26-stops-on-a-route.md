# 26. Lights and a ferry gave a time that no trip takes, and a night got the rush through `stops`

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** 937 s for a route of 569, and 1,377 s on a Sunday night for 360.

**Cause.** All of a route's stops were folded into one log-normal. Only the moving time of a busier hour was
tested.

**Fix.** The legs' stops are convolved, and trips are merged only where their times are within 20%. A busier
hour is not used if its stops may be its jam.

**Cost.** A quiet hour that is known only from a rush loses a light that stops most trips. A jam that adds
under 2 minutes on under half of the days still passes for a light.

**What failed.** Nothing.

**Test.** `tests/model/test_routes.py::test_a_route_of_lights_and_a_ferry_takes_a_time_that_real_trips_take`
and `test_a_quiet_hour_is_not_filled_from_a_rush_that_is_published_as_stops`. Its scripts pass on an installed
build.
