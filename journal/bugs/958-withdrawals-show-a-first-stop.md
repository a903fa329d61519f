# 958. Withdrawn roads show where a trip first ended

**Status:** partly fixed

**Found by:** the project's own review of 0.7.0

**How it showed.** A rider stops half way along a daily route. The last roads before the stop went off offer, and no others, so the hole's far edge was the stop's junction in all of 200 cases. One sweep shows that, at any later time. Joined aliases, or a route's known length, can also [narrow when a trip ended](../hold-back.md). That is not measured.

**Cause.** An end was hidden only along its own trip, although hiding a road takes it out of every route.

**Fix.** A route of the rider's that goes on from an end's road is hidden as if it began there, up to the same secret draws or the next fork. The hole's edge now names the stop in none of the 200 cases, and its middle in 47% (8.5% before), as for any other stop.

**Cost.** Over four `rush-hour` cities with no network (seeds 211 to 214), the share of questions with an answer stays at 84.9%. The three readers of homes go from 4.0, 6.7 and 10.8% to 4.0, 6.6 and 10.9%. A van with 100 different trips within 4 km square offers 42% of its roads, where it offered 46%.

**What failed.** The hiding first followed every turn from any of an end's roads, so that it also blurred where a trip turns off a route shortly before its end. That van then offered only 14%, and commuters' homes were no safer.

By arithmetic, hiding the onward route for an even 0 to 1,000 m would only take the best reader from 45 to 42%, since the trip's own end still sets the hole's near edge.

Leaving such roads on offer, and only not counting the end's legs, would leave no hole. We did not build it: the contract has a phone keep an end's roads to itself, and `lab check` holds it to that. While the last road must go and nothing over 1,000 m away may, a reader who sees the hole has at most the junctions of 2 km of one route to choose from.

**Test.** `tests/store/test_ends_on_other_routes.py`, and `first_stop` in `bench.privacy.marks`. `tests/known/test_other_readers.py::test_withdrawals_do_not_point_to_a_first_stop_on_a_daily_route` is still expected to fail.
