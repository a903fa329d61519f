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

## The rules of 0.7.0

The usual pace is 1 at night, 1.2 by day and 1.5 in a weekday's rush. A bus takes 1.4 times a car's time. A bike goes at 16 km/h and a walker
at 4.8, at any hour and in any weather. A busier hour's delay may be all congestion, so its time is used only if it is quicker than the map's.
So may its stops: the hour is not used if they meet half of the trips or last over 2 minutes, unless they are as long as a ferry's.

An hour's time holds at half past, and a leg leans from there toward the hour before or after. Its time and both ends of its interval lie
between the two, and the route is `degraded` if either has a label. An answered hour is not blended with a filled
one, which comes the whole way to meet it.

A route's `seconds` is above the sum of its legs, because it meets its share of the stops and of the rare delays that each leg's median leaves
out. Moving times have a correlation of 0.2, or more if both legs are filled in. Stops are added over 255 fixed, imagined journeys: each light
stops its share of them at random, and a `jam` holds up the same ones on every leg.

On a map that marks no signals or crossings, any road may have one, so `high_s` also allows for:

- an ordinary light on each leg whose experts have too few trips to rule one out: 10 s on average, and 57 s on one leg alone;
- longer waits on such a leg, if the route's other legs of few trips met them;
- the lone stops that other legs may hide, where some legs show rare ones;
- waits at walking pace, which riders who give no mode withhold as walks.
