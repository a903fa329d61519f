# 39. The rider's home road was published

**Status:** fixed

**Found by:** the independent test of the model, and that of the operator's tools

**How it showed.** The first road of a daily trip came on offer after an erase of its destination, after a map
that split the third road, where the second road was a tunnel, and where the app gave every leg the time of
departure.

**Cause.** Ends were worked out anew from what was stored and on the present map, and under three legs are no
trip. A leg cut off by a lost signal was hidden only within 1,000 m of the rest. Legs with one time were no
trip by rule, and such a trip also looked over long before it was.

**Fix.** Trips are found on the roads as they were when driven, so a map moves no end. An erase notes, by
number, the legs that it leaves at an end, held-back ones included, and their roads stay withheld until they
are erased. A loose leg is the trip's end if the rider could have driven the gap within 15 minutes, and two
joined legs with such a leg are a trip. Joined legs with one time are a trip with a possible home at both
ends, which lasts the sum of their times.

**Cost.** More is withheld where a phone has lone observations just before or after a trip, or made-up data
that gives joined roads one time. An erase on a phone finds its trips three times, not once. With 80,000 legs one took
3.7 s, against 1.05 s before (one run each). Two older scripts give a phone such data, and ask about its first
road: they now need `hide_ends = false`.

**What failed.** Keeping every withheld leg at a new map, as for an erase, was rejected on paper: a map that
was cut short would have left false ends for good.

**Test.** `tests/store/test_trip_ends.py`:
`test_erasing_where_trips_went_keeps_where_they_began_until_that_is_erased_too`,
`test_a_map_that_loses_the_middle_of_a_trip_moves_none_of_its_ends`,
`test_the_ends_stay_hidden_however_long_the_tunnel`,
`test_a_trip_whose_legs_all_have_its_time_of_departure_has_ends_and_no_shift` (which replaces the case that
asserted the fault). `tests/store/test_held_trips.py` has two more.
On real processes those two are `tests/client/test_processes.py::test_a_route_of_red_lights_takes_as_long_as_it_really_does` and the
test after it. They guard against faults of 0.4.0, so 0.5.0 passes them. 0.4.0 fails both: its route holds 19% of trips, and it
gives 71 s for 100.
