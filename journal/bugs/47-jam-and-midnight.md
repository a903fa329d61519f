# 47. A jam showed a trip under way, and midnight placed one

**Status:** partly fixed

**Found by:** the independent test of the model

**How it showed.** An app sent each leg as it ended. While one road took 21 minutes, the two before it were
withdrawn as an end. And 15 of 24 trips across midnight were placed within 45 s.

**Cause.** The wait runs from the last leg received. The secret shift was drawn for each leg's own date, so it
jumped at the true midnight.

**Fix.** The shift now changes at half past midnight, where no shift can change a leg's hour. The jam is open.
Until the next leg comes, a rider in a jam and one who has arrived have given the node exactly the same
observations. The one must show nothing, and the other's trips must be on offer within 20 minutes, so for a
longer leg no rule keeps both promises.

**Cost.** None measured.

**What failed.** A further hour's wait was built for a trip whose last leg came as it ended, on a road from
which the rider had always driven on. It put off a trip that really ended there to 65 to 80 minutes, and so
failed `test_the_ends_of_a_fresh_trip_are_withdrawn_no_sooner_than_it_comes_out`. It also did nothing for a
jam after a road on which some trip has ended. It was taken out.

**Test.** `tests/store/test_trip_ends.py`: `test_the_hour_changes_once_in_a_trip_across_midnight`.
`tests/store/test_held_trips.py`: `test_a_jam_on_a_daily_route_shows_nothing_until_the_trip_is_over`, which is
expected to fail.
