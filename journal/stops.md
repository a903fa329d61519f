# Red lights, ferries and walkers

## The problem

A road takes 4 s on green, and 20 to 60 s more for the third of trips that meet a red light. 0.4.0 called those
trips absurd, and gave a route of 339 s as 82 s. Counting them in one log-normal would not do either: a route
needs each leg's mean, and takes legs to be correlated, which lights are not.

## The rule

A far trip counts if others are like it. The sorted log times are then cut in two wherever two normal groups fit
best, if that beats one group clearly. The slow group is published as a share and a wait, each on a grid. A route
adds up moving times as before, and the stops independently. Working the mean out from the median and the
interval would have needed no new field, but it misses every stop that is rarer than one in ten.

The difficulty is routing. It picks the most confident riders, so whatever moves confidence selects a biased
sample of the lights. These are the shares of real trips inside a 20-leg route's interval, where 30 riders have 12
trips each (`python -m bench.model.trip coverage --seeds 41`):

| Confidence comes from | Light, 1 in 3 | 2 in 3 | Any wait | Crossing, 1 in 10 |
| --- | --- | --- | --- | --- |
| The moving trips, as if all had moved | 71% | 80% | 84% | 80% |
| The moving trips | 79% | 67% | 78% | 77% |
| The device's prior, wherever there are stops | 78% | 78% | 84% | 41% |
| The true doubt about the mixture's median | 56% | 29% | 39% | 79% |
| **The moving trips, but the whole spread near even odds** | 71% | 77% | 62% | 79% |

The first row had a stricter cut, and made experts of riders whose few moving trips happened to agree. The second
gave 0.985 to a rider whose trips alternate between 12 and 75 s, who then outranked everyone. The fourth is the
honest probability, and ruins routes. The last is a compromise: confidence is too high where most trips stop.
With three riders of 40 trips, every row covers 75 to 84%.

## Wrong guesses

- A fixed gain of 5 in log likelihood found stops in 8% of `rush-hour`'s answers and 24% at a city's density,
  and those riders won because their incidents had been set apart. Rare slow trips must now gain more.
- Asking that of every cut missed a 40 s light on a 36 s road with 12 trips, and the route's interval covered 98%.
- Letting any expert with stops excuse a time inside its interval cut the lies of twice the time that are caught
  from 94 to 91%. Now a quarter of its trips must stop, and 93% are caught.

One slow trip is never published as a stop, since that would be its time. So a rider with 12 trips over a crossing
that closes once in ten gives a route 12% too quick.

## Walkers

Three steady walkers agree with each other and beat any number of cars, so no vote can catch them. The device
itself withholds a steady pace of 2.5 to 8 km/h that is over three times free flow. Of 16,877 contexts in Aarhus,
42 are under 8 km/h and that slow, and 3 of those are steady enough, each with 6 trips or fewer. Trips are not
refused one by one, because one slow trip cannot be told from a jam.

## Ferries

The upper limit on a time catches logs in milliseconds, and on a short link it also refused a ferry's 40 minutes.
Raising it for all would accept milliseconds on every road under about 100 m. So up to two hours are accepted,
unless a thousandth of the time is an ordinary drive there. On a link of under 3.2 s, 40 minutes still is.
