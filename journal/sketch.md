# One sketch of a road's stops, and one way to add them up

## The problem

Over 20 legs with lights, crossings or ferries, 0.6.0's time was off by 19%. Its stops went through separate rules in the pool, in the blend of two
hours and in the route's sum, and mending one broke another: bugs 80, 384, 449, 450, 502, 550 and 560.

## How it was judged

`python -m bench.model.score` has a frozen table of cases and one score, the pinball loss of log time at 10, 50 and 90%, in thousandths. Constants
were chosen on seed 1 and the unit tests. Seed 53 then showed [a fault in the pool](pool.md), which was mended on seed 1. The figures here are of
seed 54. All are of the model alone, with every expert heard. Aarhus's last week was held out, but seen once on seed 53.

| Score / error / cover | 0.6.0 | Now |
| --- | --- | --- |
| 20 legs with stops, modes told, map marked | 85.8 / 19.2 / 82 | 53.2 / 4.8 / 82 |
| The same, no marks | the same | 55.6 / 5.8 / 85 |
| The same, no modes either | the same | 66.3 / 13.1 / 80 |
| One such leg, modes told | 211.4 / 23.2 / 81 | 201.1 / 19.1 / 82 |
| 20 streets with unlike lights, marked | 35.8 / 3.5 / 87 | 32.5 / 2.7 / 84 |
| `rush-hour`, roads | 73.1 / 8.3 / 80 | 73.1 / 8.1 / 81 |
| `rush-hour`, 20 legs | 35.0 / 11.1 / 81 | 34.9 / 11.1 / 80 |
| Aarhus, dealt to riders | 54.0 / 8.0 / 85 | 53.8 / 8.0 / 86 |
| Aarhus, one box | 52.0 / 7.5 / 84 | the same |
| Aarhus, dealt, 10 legs | 39.8 / 11.6 / 85 | 39.4 / 11.6 / 84 |
| The geometric mean of all 24 groups | 60.5 | 56.6 |

No group's score is worse. With no modes, 6 of the 72 routes over stops cover under 70%, against 4. The marks' rules of thumb were written by someone
who had seen the 72 cases, so the marked rows are likely to flatter them. No real data with marked signals was tried.

## What a device publishes

**Equal slices lost.** That design sorts the trips into up to eight slices and publishes each one's mean and spread. Its prototype was 3% off over stops, but
showed a lone long wait. Hiding that wait was not enough (`bench/model/slices.py` in commit `0209463d`). A reader learned from 24,000 like cases
with extremely randomised trees, and timed one trip within 2% in this share of 3,000 others, for 3 to 24 trips of `rush-hour`:

| It guesses | 0.6.0 | Slices, lone wait hidden | Shipped |
| --- | --- | --- | --- |
| A given trip | 7.0 to 9.8% | 7.8 to 11.5% | 7.0 to 9.8% |
| The slowest | 9.6 to 18.6% | **18.1 to 25.0%** | 9.6 to 18.6% |
| One, from answers one trip apart | 10.1 to 11.7% | 9.5 to **15.6%** | 9.9 to 11.2% |
| One, from answers a step apart | 7.4 to 8.5% | 6.9 to 9.6% | 7.4 to 8.5% |
| A lone long wait | 1.7 to 3.5% | 1.6 to 2.2% | 2.6 to 3.5% |

So the sketch stays two groups, moving and stopped, and the device keeps its test for them. An upgraded store then publishes what it did, and no second
rounding of the same trips. Two things changed:

- **Four trips may split two and two.** That is the largest gain for a reader in the table: 1.5 points on a lone wait among four trips.
- **One bit, `jam`,** says that the slow days are slow on the device's other roads too. It was first judged only within one batch, but the store learns a road
  at a time, so it is also judged each midnight.

## What each part gains

On the 20 legs with stops and told modes, with one part taken away:

| Score / error | No marks | Marked |
| --- | --- | --- |
| As shipped | 55.6 / 5.8 | 53.2 / 4.8 |
| Only the four most confident are pooled | 67.2 / 12.1 | 59.0 / 8.7 |
| Stops need five trips | 69.8 / 11.3 | 55.2 / 5.8 |
| The pool adds back no lone stops | 56.6 / 7.3 | 59.3 / 8.2 |
| The route adds none for legs that show no stops | 55.5 / 6.5 | not used |

## Routes

Moving times keep 0.6.0's formula, which was as good on ordinary roads. Stops are added over 255 fixed draws. Two hours' waits fall on the same draws, which is a blend
rank by rank. The wrong guess was that a route's median would then lie between its hours'. Each draw does, but their median need not (bug 450).

Two allowances were tried on seed 1 and dropped. One for the sampling error of each leg's delay gained nothing (57.7 against 57.6). One for waits that all legs had taken for walks cost
told routes 57.7 against 55.9, and untold ones 66.3 against 65.7.

## Cost

`python -m bench.model.speed`, as plain Python, the best of five on a busy machine:

| | 0.6.0, plain / lights | Now |
| --- | --- | --- |
| Publishing 12 observations, µs | 52 / 89 | 56 / 142 |
| Pooling 4, µs | 43 / 143 | 27 / 110 |
| Pooling 16, µs | 190 / 527 | 90 / 348 |
| A route of 500 legs, ms | 14 / 132 to 257 | 14 / 57 |

The test for jams is what makes a road with lights dearer to publish.

## The rules of 0.7.0

Red lights, level crossings and ferries split a road's trips into a quick group and a slow one. When there
are four or more, each group has at least two, and two groups fit clearly better than one, an answer has

`confidence`, `variance` and `entropy` are those of the moving trips, so that riders who were lucky at the
lights do not become the experts. Where 41 to 59% of trips stop, the median could be in either group, and
they count the whole spread. Where more stop, confidence is too high.

A lone stop is never published as one, since it would give away that trip. If it is over 5 times the median it does not count at all.
The consensus adds back those that are likely to be hidden. It does that best where the map marks the road:

| Mark | Until experts show stops, this share of trips | Waits on average |
| --- | --- | --- |
| `signal` | 45% | 30 s |
| `crossing` | 15% | 90 s |
| `ferry` | 50% | 15 minutes |

These are rules of thumb, worth four trips, so many trips with no stop outweigh them. Where trips are few, a route's `high_s` allows for their error.

Stops are a `jam` if they fall on the days when the device's other shared roads have theirs, in the same hour. A device judges that each
midnight, and when one call brings several roads.
