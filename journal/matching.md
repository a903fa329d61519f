# Matching GPS on the device

An app has GPS fixes, and 0.6.0 took only segment ids. The matchers at hand run on a server, which would send raw traces off
the phone, or need numpy. The current figures are in [the API's page](../docs/api.md#how-well-it-works).

## One search for each fix

The usual hidden Markov matcher prices a step by the difference between the way's length and the straight line. That does not add up
along a path, so it searches once from each state. `matching/paths.py` prices the length itself. The straight lines sum to the same for
every path, so little changes, and one A* search from all states serves. What varied with the gap between fixes moved to the weight of a fix.

Trouble is handled by two more states, and by no rules about breaks. A path may stay put and pay a capped price for a poor fix, or leave the
map at 2.5 times the price a metre. The second also bounds the search.

A 94-line prototype of the usual kind scored 1.11, 1.09 and 1.61% on the same 50 tracks of Kubička and others, at 1, 10 and 30 s between fixes.
OSRM, the best of five public matchers there, scored 1.06, 1.05 and 1.29%.

## The prices

Every third track was held out, and these are the mismatches on the other 34. Each row changes one thing from the first of its group.

| Setting | 1 s | 10 s | 30 s |
| --- | ---: | ---: | ---: |
| First guess: a weight of 10 m plus 5% of the gap, at most 60 m | 0.54 | 0.75 | 1.85 |
| 2% of the gap | 0.54 | 0.78 | 3.17 |
| 10% of the gap | 0.52 | 0.79 | 1.31 |
| 5 m in place of 10 | 0.74 | 0.87 | 2.40 |
| A fix's error is 6 m, not 10 | 0.55 | 0.71 | 1.82 |
| It is 15 m | 0.78 | 0.85 | 1.94 |
| Off the map costs 4 times, not 2.5 | 0.65 | 0.75 | 1.85 |
| Second guess: 15 m plus 10%, at most 150 m | 0.56 | 0.61 | 1.15 |
| Roads within 80 m, not 60 | 0.56 | 0.61 | 1.03 |
| A beam of 15 weights, not 25 | 0.56 | 0.61 | 1.15 |
| Fixes kept 45 m apart, not 30 | 0.60 | 0.57 | 1.32 |
| **Chosen:** 10 m plus 15%, at most 150 m; 80 m; a beam of 15 | 0.56 | 0.59 | 1.04 |

The first guess trusted sparse fixes too little, and so missed roads. On the 16 held-out tracks the choice gives 1.06, 0.99 and 0.80%.

## Timing a junction

Fixes under 30 m apart are dropped for finding the roads, but are needed for times: a wait at a light must count for the road before it.
The time of passing is the time spent short of the junction, so a standing rider's wandering fixes cannot trip it early.

The first version projected those fixes on the chord between two kept ones. At a right-angled turn that was out by 5 m with perfect
fixes, which is much of the way to a stop line. They are now measured from the line that halves the turn.

## Recorders that write by distance

Kubička's 50 tracks were thinned, and each leg was compared with its time from a fix a second. *Pace* is that of the timed legs over that of all, so under 1 means that slow legs were dropped.

| A fix every | Pace, with steps of up to 100 m | Now | Legs over 50% wrong, before | After |
| --- | ---: | ---: | ---: | ---: |
| 15 s | 0.97 | 0.97 | 1.7% | 1.9% |
| 30 s | 0.96 | 0.96 | 3.3% | 3.3% |
| 50 m | 0.98 | 1.00 | 1.5% | 1.9% |
| 100 m | 0.84 | 1.00 | 1.1% | 3.8% |
| 250 m | 0.77 | 1.00 | 1.9% | 6.8% |
| 500 m | 0.65 | 0.98 | 1.0% | 9.4% |
| 30 s, with 3 in 8 lost | 1.02 | 1.02 | 3.8% | 3.9% |

A wait on the next road cancels over a route, and a dropped one does not. These maps mark no signals, which would place more of them.
Treating shorter gaps, from 8 s, as waits too made every row worse. Sharing a wait by the plain odds or by their cube changed little.

## What else went wrong

- A wild last fix on another street was joined up by a made-up route. Limiting speed did not end that, since a path could pass over
  three sound fixes to earn the time. Only fixes that it could not have reached now earn any.
- Roads refer to each other, and a node collects such rings seldom. A ride's roads are now unlinked when it is done.
- The store hides ends only of three legs or more, and a ride of four roads has two timed legs, both beside its ends. A phone drops those.
  Storing untimed legs as `paused` would also have worked, but would put made-up times on the disk.

## What real apps send

A second reader drove OSRM's routes through Andorra, with the faults of real receivers and apps. The ride has about 126 legs that can be timed.

| Input | Before | Cause | Now |
| --- | --- | --- | --- |
| One ride three times: as it was, backwards, and with a fix repeated | The phone published 47 roads from one trip | The digest was of the fixes as sent | It is of the sorted fixes, each once |
| Fixes 30 s apart, each sent twice | 4 legs timed | The median interval was 0, so each true one was a gap | One fix for each time |
| Times cut to minutes, as a spreadsheet saves them | 442 legs for 136 roads, and 25 stored at under 2 s | Ties in time were sorted by latitude | The first fix of each time is kept |
| A place repeated for 200 s in a tunnel | One road got 227 s | The leap at the end was taken for driving | No junction is timed within a leap |
| A stop of 20 minutes, with fixes that wander by 10 or 20 m | 139 or 558 legs stored | Fixes over 30 m apart were joined by laps | Only a stop's first and last fix are matched |
| A stop of 6 minutes on a road of 200 m, on the tests' grid | The roads on both sides were published | The store allows a second for each untimed metre, so it saw a slow tunnel | The legs after a stop have another `source` |
| The same file after a new edition | 409, and `hivewise ride` failed for ever | The legs' ids now named other roads | They count as duplicates |

A stop is found from each minute's median place, so that single wild fixes do not end it. Shorter waits are not thinned.

A new `journey` after each stop would hide it too, but one name must erase the whole ride. For the same reason legs are not named by
their content. That would store a longer export's first part only once, but under the shorter one's name.

## Slices, not a thread

Compiled code does not give up the interpreter's lock, and an embedded node cannot set the app's switch interval. So matching yields to the
event loop every 1.5 ms, and all matching shares one slice a round. While a box took a ride of 100,000 fixes on Leipzig, its own questions waited
1 ms at the median, 16 ms at p99 and 82 ms at most, on a machine with twice as much work as cores.

A ride reads its roads afresh, though that is much of its cost. Ties then break alike on a retry, whose legs' ids would otherwise conflict.
Planned lines store nothing, so they share their roads: 17 ms for 6 km, against 59 ms afresh, not compiled.

## Lines and `arrive_by`

A routing engine's points go through the same matcher, with no times and nothing filled in between them. Of 50 OSRM routes on each of Leipzig,
Andorra and Porto, 0.02 to 0.13% of the metres were on a wrong road, and at most 0.49% for simplified lines. One was refused. About 1% is off the
map, since OSRM drives on service roads.

`arrive_by` first asked for two departures' hours and stepped to `arrival - high_s`. An ordinary rush hour then took a second round, and a steep
one did not converge. One round now covers all departures from 0.8 to 2.5 times the free-flow time ahead, and secants, then halving, find the last in time.

## Porto is thin

Its 792 rides give 41,000 legs, but only 1,200 to 1,500 offers, since a box needs three rides on a road within one hour. Those cover a quarter of a
held-out trip's time. Hivewise beats the scaled map on all five folds, but mostly by its priors for hours and signals. On the first fold, the mean error of
whole trips is 27.9% for the scaled map, 23.0% with no rides at all, and 22.4% with them. The medians are 23.6, 21.0 and 15.3%.
So `bench.rides.commutes` has SUMO drive denser rides on the same map.

## Why 79% of Porto's whole trips are on time

The meter runs while a passenger gets in and pays, and a trip covers only the road. These are the 845 held-out trips of all five folds.

| Time taken off the true trip | Its mean | Predicted over true, median | On time |
| --- | ---: | ---: | ---: |
| None | | 0.93 | 79.4% |
| That spent within 15 m of its first or last fix | 42 s | 1.00 | 86.0% |
| Within 30 m | 59 s | 1.02 | 87.9% |
| Within 50 m | 72 s | 1.04 | 89.3% |

What is left lies in the morning rush. With 30 m, 82% of the 389 trips from 08:00 to 10:00 are on time, and all 159 from 06:00 to 08:00.
Three quarters of the time is filled from the map, so the likely cause is that Porto's rush comes later than the prior's. [951](bugs/951-arrive-by-in-porto.md) bore that out, and allows for it.

## Legs that are timed to the minute

With no `journey`, a leg's next had to begin within 2 s of its end, which whole minutes never do. So such logs had no turns.

| Option | Extra cost a row, on a busy machine | False exits among unrelated rows |
| --- | ---: | ---: |
| Take the order from `find_pieces` | 17 µs | 2.6% |
| **Take the only leg that leaves the junction in a possible minute** | 3 µs | 0.7% |

A row of legs must span two minutes, or it may be several vehicles'. A box that logs many vehicles a minute at one junction still gets no exits there.

## The figures of 0.7.0

On 50 real tracks of Kubička and others, `bench.rides.matching` finds 0.7, 0.7 and 1.0% of the metres added or missed, with fixes 1, 10 and 30 s apart.
On the 16 that played no part in tuning, it finds 1.1, 1.0 and 0.8%.

On Leipzig's 133,000 segments, `bench.rides.speed` matches 67,000 fixes a second, compiled, on one core of a busy AMD EPYC. That process peaks at
56 MB over 50 rides. With sending and storing, it is 15,000 fixes a second.

`bench.rides.predicting` deals raw trips to five boxes, and asks about a fifth that it held out. Porto's figures are the means of five folds.

| Trips | Time on known roads | Mean error | The same for the map's times, best scaled | On time by `arrive_by` |
| --- | ---: | ---: | ---: | ---: |
| 990 Porto taxi trips, from the meter's start to its end | 25% | 25.7% | 29.4% | 79% |
| Their longest rows of timed legs | 28% | 24.9% | 27.2% | 91% |
| 2,500 commutes that SUMO drove there (`bench.rides.commutes`) | 97% | 7.7% | 14.2% | 95% |

A trip is the time on the road, so add any for parking or boarding. Porto's taxis stand at a trip's ends for a minute
on average, with the meter on. Without that time, 88% are on time.
