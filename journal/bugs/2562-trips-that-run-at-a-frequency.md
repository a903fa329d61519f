# 2562. A trip that runs at a frequency was announced hours wrong

**Status:** fixed

**Found by:** [an audit on real processes](../audit-of-stage-3.md)

**How it showed.** A trip repeats every ten minutes from 08:00. For the bus that was about to leave at 21:00, `arrivals` said 08:04 on the next day.

**Cause.** `frequencies.txt` was not read, so every run was taken for the first.

**Fix.** Such a trip's times are moved to the `start_time` of the vehicle's position. With none it is timed as before, but is not announced.

**Test.** `tests/transit/test_commands.py::test_a_trip_that_repeats_goes_by_the_start_of_its_run`
