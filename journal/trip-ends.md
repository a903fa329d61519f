# Hiding the ends of trips

## The problem

In 0.4.0 a phone offered every road that it knew. Its knowledge begins at the rider's door, so one
question about each road showed where riders live. On real nodes, 36 of 36 junctions named from
`consensus.experts` were homes. A prototype showed that needing two or three knowers, or dropping
fields, does not close that: whether a road is answered at all finds 40%. The roads have to be withheld.

We aimed for at most 5% of homes found on `rush-hour`, with at least 84% of questions answered.

## The reader

`bench/privacy/homes.py` scores each junction near where a rider's morning, evening and weekend routes
come into view: by its distance from each, and by whether the quickest way from it runs along what is
seen. It learns its weights in one city and is scored in others. It is handed each rider's aliases
already joined, which makes its figures upper bounds for that kind of reader.

## Options

These were compared with no network, on the offers that the trips would give, over two cities after one
for training. The reader had clues that fit the shape in the first three rows.

| Withheld at an end | Answered | Named from a sweep | From every offer |
| --- | --- | --- | --- |
| Nothing | 95.5% | 79% | 93% |
| A circle of 300 m, its centre up to as far off | 88.2% | 28% | 37% |
| **A circle of 500 m, likewise: the prototype's design** | 85.7% | 17% | 23% |
| Such a circle with a secret radius, of 350 to 750 m | 84.2% | 11% | 16% |
| A circle on the end, with a secret radius of up to 1,000 m | 81.9% | 6.7% | 9.0% |
| The trip's own roads, up to a secret stop within 700 m | 85.3% | 11% | 19% |
| The same within 1,000 m | 82.2% | 7.2% | 11% |
| 1,000 m where it may be home, and 700 m elsewhere | 83.9% | 6.8% | 11% |
| **1,000 m and 500 m: shipped** | 85.1% | 6.9% | 11% |
| The same, with stops drawn further out (cubic, not square) | 83.8% | 7.1% | 10% |
| 1,000 m and 400 m, further still (fifth power) | 83.4% | 5.6% | 11% |

The secrets are random, and a repeat moves the last two columns by about a point.

- The prototype's reader found 4.5% of homes behind the 500 m circles. Ours finds four times as many.
  Two or three routes that leave a circle fix its centre, and few of the junctions inside lie on the
  quickest way to all of them.
- A circle on the end scores well only because this reader did not fit circles of unknown radius.
  Three routes would give its centre exactly, so we did not take it.
- A stop along each route has no shape. Each street has one secret draw, so a route stops at the same
  place every day and in both directions, and routes that part stop independently.
- Most of the lost answers are near offices, where everyone who knows a road ends their trip. Hiding
  only the first and last road already costs 4 points, after the shift's 1. So the long reach is kept for places that may be
  home. Someone who works nights is taken the wrong way round.

## What the shipped rule does

In the simulator, over four fresh cities, of which the reader learns from the first
(`--seed 211`, and `--off`):

| | No defence | Shipped |
| --- | --- | --- |
| Answered | 95.5% | 84.9% (84.1 to 85.3%) |
| Mean error of the answers | 20.8% | 20.7% |
| Junctions named by counts that are homes (23% by chance) | 94% | 22% |
| Homes named from the nearest alias | 81% | 3.8% |
| From a sweep, joined | 78% | 6.4% |
| From every offer, joined | 93% | 10.9% |

**The 5% is met only against a reader who cannot join aliases.** No rule within 1,000 m that we tried
reaches it against the other two, even at the price of more answers. A reader who links home to work
must first find the home, so these figures bound that too.

The limit of 1,000 m is what binds. Hiding more makes the edge sharper, and so makes it worse (no network, seeds 211 to 214):

| Stops at home, and the reach elsewhere | Answered | From a sweep | From every offer | From the morning's route alone |
| --- | --- | --- | --- | --- |
| **Square, 500 m** | 84.9% | 7.6% | 11.3% | 5.8% |
| The same, with weekend trips hidden further | 84.5% | 8.3% | 12.7% | 6.8% |
| Fourth power, 350 m | 84.8% | 7.8% | 11.8% | 6.5% |
| Eighth power, 350 m | 84.1% | 7.1% | 14.3% | 7.3% |
| Always the whole 1,000 m, and 350 m | 83.5% | 10.9% | 23.3% | 10.4% |

One route is enough for over 5%, since few junctions within 1,000 m have their quickest way along it.

## Nothing is stored

We meant to store each end, as the prototype did. But an end is provisional until the rest of its trip
has come, it must go when its trips are erased, and it must follow a new map. Working the ends out from
the stored trips and the device's secret gives all three, and covers old stores with no migration. The
price is a scan at each start: a phone with 300,000 observations started in 3 s on a busy machine. An
import goes over the hours that it touches again, so one of 300,000 rows sorted by road took 43 s, and
20 s in order of time. New junction ids give new draws, and a reader who saw both maps learns more.

A trip that is held back has no ends until it comes out. Otherwise a phone that reports each leg would
withdraw the roads round the rider as they drove.

## Ends on other routes

Withdrawing an end's roads left a hole in any other route along them, whose middle was the end ([958](bugs/958-withdrawals-show-a-first-stop.md)).
Such a road now stays on offer once three trips pass along it, and the end's legs are left out of it. Other roads are withheld whole as before, so that the rider's own questions still have the legs near home,
and scattered rows cannot show a home's road.

At first any leg in mid-journey counted as passing. `lab check` then found 3 ends on offer in one city of 1,000 devices: a second trip had begun within 5 minutes, so the phone took the two for one with a gap.
A call at home would do the same. So legs round a gap, or in a loop of under 2 km, do not count as passing.

The readers of homes gain nothing (`bench.privacy.homes --seed 211`, one run each):

| | Answered | One alias | A sweep, joined | Every offer, joined |
| --- | --- | --- | --- | --- |
| Whole roads | 84.8% | 3.5% | 6.1% | 10.9% |
| **Legs, where trips pass** | 84.9% | 3.6% | 6.1% | 10.8% |

For a rider with 143,000 legs and 1,000 different errands, the withheld roads fall from 5,057 of 6,020 to 3,273. Finding the ends takes 2.9 s at a start in place of 1.5, and one more trip took 85 ms in place of 18 (one run each).

The checker now lets an end's road be on offer in a context with three other legs, if three trips may pass along it. It no longer demands a step on a road within 1,000 m of an end, since its legs may be left out.

## The change of hour

A route whose answers move for hour 8 on one road and for hour 9 on the next was there at 09:00. On real
nodes that placed 25 of 28 trips within 2 minutes. Each day now has a secret shift of up to 10 minutes,
which left 2 of 9 and 7 of 19 in two runs. The reader is still right whenever the shift is small.
By itself the shift costs 1 point of the answered share, as it splits
some contexts' trips between two hours.

Shifting every observation would need no state, but three lone ones at 08:05 would then often publish
nothing. So only hours with a trip are shifted, and a leg that turns out to be part of one is learned again.

## The rider's own questions

Routing could have held the private answers with a flag, but then one missed test of the flag is a leak.
The node instead compares the network's outcome with its own on the way back to the app. That costs the
wait for a reply which may not be used. `hop_limit=0` leaves them out, so that it still shows exactly
what a device offers.
