# 3171. `feed` stores a timetabled rest as travel time

**Status:** fixed

**Found by:** an independent tester, on 0.9.0, with `transit/rest_is_stored_as_travel_time`

**How it showed.** Some trips rested for 10 minutes at an interchange. Hops of 90 s were stored as 665 s and 119 s, and a bus that did not rest was predicted 7 minutes late, with no label.

**Cause.** Only the first and last stops counted as places of rest. A map of stops also took the rest into the next hop's free-flow time.

**Fix.** A trip has one list of rests, with its ends in it, and each ends a chain of fixes. The timetable's running times leave rests out. A wait of up to a minute is no rest.

**Cost.** A resting trip gives no time for the hops on both sides of its rest. So on a map of stops, a line that is due to wait for over a minute at every other stop is not timed at all, and goes by its timetable.

**What failed.** Nothing.

**Test.** `tests/transit/test_made_up_buses.py`, and `test_a_rest_is_no_part_of_a_hop_s_time_on_the_map` in `tests/transit/test_timing.py`.
