# 80. A route's interval held few trips where its riders had few

**Status:** partly fixed

**Found by:** the project's own benchmark

**How it showed.** Over 20 roads with stops it covered 53% with six trips, and as little as 1% with four.

**Cause.** Under five trips show no stops, and a lone slow trip never does. Among many riders, those who met
none are the most confident.

**Fix.** A leg with too few trips to rule out stops widens the route by an ordinary light or crossing.
docs/model.md has the rule and the figures. A lone wait of over 10 minutes among under 12 trips is published as
`long_wait`, with no length, and widens a route by a ferry. Short stops that half of the experts show stay in
the consensus: one expert's were dropped, and its narrow moving interval pooled as if it were of all trips.

On seeds 911 and 912, 287 of the benchmark's 288 cases cover 70% or more, and those with four trips 82% or more.
The other, one leg known from a sole rider's 12 trips, covers 69.7%.

**Cost.** Thin routes over stops cover up to 100%, and their time is no better than before. One short leg with
no light has a `high_s` 44 s above its time. `long_wait` is a new field of estimates and replies, and tells that
one of a rider's trips was held up for over 10 minutes, though not which or for how long. One timer left running
among a sole expert's few trips adds about 25 minutes to a route's `high_s`.

**What failed.** Without `long_wait`, the four experts among 20 riders of four trips publish just what they
would on a road with no ferry. Only widening every thin route five times could have covered that. Allowing for a
light wherever several experts have six trips took 60 legs in rain to 91.5%.

**What is left.** The benchmark's models have no map, and with one its ferry's waits are taken for walks (247).
Outside the benchmark's cases a few lie at 64 to 70%: two legs of crossings with four trips,
20 lights with 20 riders of seven, and a sole rider's four trips over a ferry that keeps one in four waiting up
to an hour.

On a device's first day, confidence is up to 0.40 too low where all roads are steady. Three steady trips are
usual in such a city, and are also those of the luckiest of 50 riders in an ordinary one, who is the one that
answers. The device has the same trips in both, and only its other roads could tell, which may move nothing
before midnight (journal/history.md). Trusting the trips' own spread halved the gap to 0.20. In the ordinary
city it made confidence 0.36 too high, raised the error from 6.7 to 10.2%, and cut the interval's cover from 76
to 50% (seed 52).

**Test.** `tests/model/test_routes.py`: `test_a_route_allows_for_lights_that_so_few_trips_cannot_show`,
`test_a_route_allows_for_ferries_that_riders_of_few_trips_missed` and the two after it. The first day is an
expected failure in `tests/known/test_model_limits.py`.
