# 47. A jam showed a trip under way, and midnight placed one

**Status:** fixed

**Found by:** the independent test of the model

**How it showed.** An app sent each leg as it ended. While one road took 21 minutes, the two before it were
withdrawn as an end. And 15 of 24 trips across midnight were placed within 45 s.

**Cause.** The wait runs from the last leg received. The secret shift was drawn for each leg's own date, so it
jumped at the true midnight.

**Fix.** The shift now changes at half past midnight, where no shift can change a leg's hour.

The contract now lets a journey that is not marked as over wait 2 hours, so a phone takes it to go on. A slow clock is found by
[two calls that look equally old](../hold-back.md#clocks-and-pieces).

**Cost.** An unmarked fresh journey waits 105 to 120 minutes, in place of 5 to 20. No answer is lost. Rides, marked journeys and all but the last trip of a log wait as before.

**What failed.** A further hour's wait was built for a trip whose last leg came as it ended, on a road from
which the rider had always driven on. It put off a trip that really ended there to 65 to 80 minutes, and so
failed `test_the_ends_of_a_fresh_trip_are_withdrawn_no_sooner_than_it_comes_out`. It also did nothing for a jam
after a road on which some trip has ended. It was taken out.

**Why the contract had to change.** No rule mends the jam while a trip must be on offer 20 minutes after its end. Take a rider
whose legs up to 08:00 each complete a step, some of them over 1,000 m from either end. In one case the trip
ends at 08:00. In the other the next road takes until 08:50. Until then the node has had the same calls at the
same moments, so it does the same in both, whatever it draws at random. In the first it must offer those steps
by 08:20. So it does in the second, 30 minutes or more before the trip ends, which promise 3 forbids.

What no rule can mend is limit [1740](1740-first-call-of-a-slow-clock.md).

**Test.** `tests/store/test_unmarked_journeys.py`. `tests/store/test_held_trips.py`: `test_a_jam_on_a_daily_route_shows_nothing_until_the_trip_is_over`.
`tests/store/test_trip_ends.py`: `test_the_hour_changes_once_in_a_trip_across_midnight`.
