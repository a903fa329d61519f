# 2561. A bus that rested at its first stop was announced ten minutes late

**Status:** fixed

**Found by:** [an audit on real processes](../audit-of-stage-3.md)

**How it showed.** A trip arrives at its first stop at 07:45 and leaves at 08:00. Asked at 07:58, `arrivals` said 08:15 for a stop that the bus reaches at 08:05.

**Cause.** Each stop's time was its `arrival_time`. So the rest counted as driving on the first hop, and the waiting bus as late.

**Fix.** The first stop's time is its `departure_time`. A wait at a later stop still counts in the next hop, as it does in what is learned.

**Test.** `tests/transit/test_commands.py::test_a_vehicle_that_rests_at_its_first_stop_leaves_at_the_departure_time`
