# Filling a leg from another hour

## The problem

A route known only at 08:00 was given the rush's 38 minutes for Sunday at 03:00, where the map said 18. And a
planner got one time for 07:00, 07:15 and 07:30.

## Which hours to trust

A one-off study took every pair of hours, and compared each way of filling one from the other with the map's
guess. These are mean errors in log time on Aarhus, and in brackets on `rush-hour`'s generator.

| From, to | The map's guess | The time as it is | Scaled by usual pace | Halfway to the guess | The lesser of it and the guess |
| --- | --- | --- | --- | --- | --- |
| Rush, night | 0.19 (0.15) | 0.29 (0.34) | 0.27 (0.19) | 0.22 (0.11) | **0.17 (0.15)** |
| Rush, day | 0.25 (0.05) | 0.20 (0.29) | 0.20 (0.16) | 0.21 (0.14) | **0.16 (0.05)** |
| Rush, the next hour | 0.25 (0.14) | 0.14 (0.18) | 0.19 (0.12) | 0.17 (0.07) | **0.14 (0.14)** |
| Day, night | 0.19 (0.15) | 0.17 (0.10) | 0.18 (0.15) | 0.17 (0.06) | **0.15 (0.15)** |
| Day, day | 0.25 (0.05) | 0.12 (0.11) | **0.12 (0.11)** | 0.16 (0.07) | 0.13 (0.08) |
| Day, rush | 0.33 (0.16) | 0.20 (0.29) | **0.20 (0.16)** | 0.19 (0.20) | 0.21 (0.30) |
| Night, day | 0.23 (0.05) | 0.17 (0.10) | **0.18 (0.15)** | 0.15 (0.07) | 0.17 (0.09) |

Scaling was our first idea, and from the rush to the night it is worse than the map for every pair in both sets.
From a busier hour, the bold choice was worse than the map for no pair of hours in either. Going halfway
for the next hour was built first, and dropped: it lost to the map for one generated pair in four. From an hour that is no
busier, the generator favours the map, whose rule of thumb was fitted to it and is nearly exact by day. Real
maps are not, so the real data decides there. A keeper now also offers a like hour before a closer, busier one.

## Across the hour

Each leg is blended with the nearer neighbouring hour. That about doubles one trip's queries. Ten departures
over 140 legs share theirs, and took 655. With the stops, it cut the mean error of 10-leg trips on Aarhus from
12.3 to 11.7%.

Blending an answered hour with a filled one would drag good data toward a guess. Leaving both alone would jump
on the hour. So the filled hour does all the moving.

A test of rare delays had been loosened to 75 to 85%, and stood at 76%: those delays raised a route's time
but not its variance. They now leave 2% less of the variance cancelled, and the test is back at 77 to 83%.
