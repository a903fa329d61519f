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

## Riders with few trips

With 12 trips a rider, a 20-leg route's interval covered as few as 59% of trips. There are two causes, and both
make every leg too quick, so they add up along a route while the stops themselves cancel.

- A lone slow trip is hidden. On a crossing that closes once in ten, that is three stops in ten.
- Riders who met fewer stops become the experts. Among 30 riders at a light that stops a third of trips, the
  four experts' share was 0.27. The rule for even odds, which demotes 5 to 7 stops in 12, would explain that.

The options were tried in a script that scores the same replies in each way, over 20 legs, on seeds 802 and 803:

| The route | Any wait, 30 riders | Crossing, one rider | What else happens |
| --- | --- | --- | --- |
| As it was | 59 to 61% | 67 to 68% | |
| Widens both ways, by up to 1.5 stops a rider | 68% | 72% | A crossing with 30 riders covers 98%. |
| Adds up to 0.75 stops a rider, and widens as much | 73% | 71% | Moves times that were right. |
| Raises both ends | 79% | 72% | Five crossings cover 63%, since most trips meet no stop. |
| Raises the high end by 0.4 standard errors a leg | 76% | 73% | Over 60 legs, routes with no bias pass 90%. |

The last was chosen, but only where a cause is present. Four experts add 0.45 standard errors. Under three
expected stops a rider add one stop, or two for a sole expert, whose other roads show none. The two cases then
cover 72 to 75% and 79 to 80% (`python -m bench.model.trip coverage --seeds 831 832`). Over 60 legs a crowd's
bias can still outgrow the allowance.

A wait of over 10 minutes needed three trips like it, which a rider with 6 or 8 seldom has. Twenty ferries with
four riders of 8 trips covered 53 to 66%. Two now suffice among 5 to 12 trips, which gives 76 to 78%. The price is
that two timers left running for about as long read as a ferry there. And with 30 riders of 12 trips the ferries'
time is 20% too low where it was 14%.

### Six to eight trips

Six roads were each tried with seven crowds, from one rider to 20, over 1, 5 and 20 legs. Each row includes those above it.

| Change | Of 126 cases, outside 70 to 90% | Over 5 points outside | The time over 20 legs is off by |
| --- | --- | --- | --- |
| None | 26 | 9 | 16% on average, and up to 41% |
| Two quick trips make a group, and 0.3 of the allowance moves the time | 17 | 7 | 10%, and up to 22% |
| A split of *n* trips need gain only *n*² / 40, up to 2.5 | 14 | 2 | |

- Where most trips stop, a rider with two quick ones had published one wide log-normal, and lost to riders with
  none. Their time now gets the widest grid, as two waits do.
- Moving the time by 0.4 of the allowance made a sole rider's 18% too long.
- Six trips could never gain 2.5 for a 40 s light on a 36 s road, whose routes covered 60 to 98%. They now cover
  68 to 92%. A gain of 1 for any number of trips raised Aarhus's error from 7.48 to 7.53%. The shipped rule leaves it
  at 7.49%, and takes it from 8.67 to 8.63% with eight devices a road.
- Capping the part of a leg's deviation that legs share narrowed the wide cases, and made the narrow ones worse.

Twelve of the 14 lie between 68 and 92%. The other two lack the information. A sole rider with six trips over a crossing
shows its stops on one road in nine, and a route covers 54%. Each of the other roads shows none, or hides one slow trip
that promise 3 keeps in. And four riders with six trips at a light that stops most cover 64%, as the lone quick trips are hidden.

On a device's first day there is no prior, so riders who met no stop look far steadier than the rest. Routes then cover
59 to 92% with 6 to 8 trips, and down to 68% with 12.

## Walkers

Three steady walkers agree with each other and beat any number of cars, so no vote can catch them. The device
itself withholds a steady pace of 2.5 to 8 km/h that is over three times free flow. Of 16,877 contexts in Aarhus,
42 are under 8 km/h and that slow, and 5 of those are steady enough. A limit of 0.22 fell just under a cell of the
deviation's grid, and let through a third of riders with five ordinary walks. Trips are not
refused one by one, because one slow trip cannot be told from a jam.

## Ferries

The upper limit on a time catches logs in milliseconds, and on a short link it also refused a ferry's 40 minutes.
Raising it for all would accept milliseconds on every road under about 100 m. So up to two hours are accepted,
unless a thousandth of the time is an ordinary drive there. On a link of under 3.2 s, 40 minutes still is.
