# 80. A route's interval held few trips where its riders had few

**Status:** partly fixed

**Found by:** the project's own benchmark

**How it showed.** Over 20 roads with stops it covered 53% with six trips, and as little as 1% with four.

**Cause.** Under five trips show no stops, and a lone slow trip never does. Among many riders, those who met
none are the most confident.

**Fix.** A leg with too few trips to rule out stops widens the route by an ordinary light or crossing.
docs/model.md has the rule and the figures.

**Cost.** Such routes over lights now cover up to 100%, and their time is no better than before. One short leg
with no light has a `high_s` 44 s above its time.

**What failed.** Ferries with four or five trips a rider stay under 70%: with 20 riders every expert shows a
steady 120 s, and to allow for a mean of 600 would make every thin route's interval five times too long.
Pooling stops that two of four experts saw raised one long road's light from 69 to 78% with four riders of six
trips, but took 20 such legs over the 90% that a test allows. Confidence on a device's first day is unchanged:
journal/history.md has the five rules that were tried.

**Test.** `tests/model/test_routes.py::test_a_route_allows_for_lights_that_so_few_trips_cannot_show`, and the
expected failure `test_a_route_allows_for_ferries_that_riders_of_four_trips_missed`.
