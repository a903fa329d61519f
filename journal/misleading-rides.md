# Rides that mislead

## The problem

Rides of kinds that other map matchers' bug reports describe gave wrong times with no label.

| Bug | The ride | True | 0.8.0 | Now |
| --- | --- | ---: | ---: | ---: |
| [1700](bugs/1700-stop-off-the-road.md) | Three minutes on a service road, 35 m away | 120 s | 304 s | 121 s, labelled |
| [1701](bugs/1701-service-roads-shut-to-cars.md) | A ferry whose ramps are service roads | 2,352 s | 1,370 s, labelled | 2,493 s, labelled |
| [1702](bugs/1702-road-alongside.md) | A viaduct 8 m from a street | No trips on the street | 12 to 16 of 76 stretches | None |
| [1703](bugs/1703-crossings-misread.md) | Parking by a tram crossing | No time | 746 s | No time |
| [1704](bugs/1704-fixes-in-bursts.md) | A minute's fixes stamped as they come | 40 s | 60 s | 40 s |

## What each rule costs

Porto's 1,000 taxi trips on the map of 2022, with a fix every 15 s. *Pace* is that of the timed legs.

| | Legs | Timed | Pace, km/h |
| --- | ---: | ---: | ---: |
| 0.8.0 | 54,516 | 94.4% | 34.6 |
| Service roads, crossings and bursts | 54,770 | 94.4% | 34.5 |
| With the price of speed | 54,795 | 94.4% | 34.5 |
| With that, and stops off the road | 54,795 | 94.2% | 34.8 |
| With that price, and the second match | 54,795 | 93.4% | 34.6 |
| All | 54,795 | 93.2% | 34.9 |

Legs of over 90 km/h on residential and tertiary streets fall from 197 to 103. On secondary roads they rise from 513 to 582, through the price of speed.
These trips have no true routes, so nothing shows which of those are right.
Kubička's held-out tracks keep their mismatch of 1.06, 1.29 and 0.80%. About 95% of their legs are timed, against 96%. Matching takes nearly twice as long from source.

Compiled, on 15 of `bench.rides.speed`'s rides in Leipzig, it fell from 71,100 fixes a second to 47,600. A fifth of the profile was the search for bursts, in rides that had none.
Skipping that, and measuring each fix's distance from the route once, gives 54,700 with the same legs. The second match was a tenth of the profile, and stays.

## Stops off the road

No map has every car park, so the rule reads the fixes. Between two matched fixes, the time that the ride's usual pace does not explain is *idle*.
If most of it was spent off the ride's roads, it counts against the legs of those moments, and a leg with over 10 s is not timed.
*Off* is beyond 10 m plus twice the ride's median error. So a road that is badly drawn, or a poor receiver, keeps its waits.
A stop at the kerb, or within that distance, has the fixes of a wait in traffic.

Of 900 made-up stops, 13 to 120 m off the road and with seven kinds of recorder, 805 added over 20 s to a leg in 0.8.0, and 138 do now.
Of those, 123 are within 18 m of the road's line. Of the other 15, 13 are by a recorder that writes only every 50 m, and two are stops of 30 s with a fix every 30 s.

## Service roads

Opening them like streets would cut streets and join paths anew, and so change ids. Instead, segments are cut as before, and cars and buses are then let on to
each service segment that they can drive from end to end. One that no cyclist or walker may use, as in a map for cars alone, is cut last and cuts no other road.
It is then joined to a street only at a junction that the street already has. Elsewhere the matcher leaves the map to reach it.

Maps of Leipzig, Porto and Andorra were built by 0.8.0, and again with `--after`. All 197,017 segments kept their ids, lines and junctions, for all modes and for motors alone.
Leipzig's map for cars and buses grows from 37,495 segments to 48,037. Drives and parking aisles are still not read.

## Roads alongside

Two roads of 3 km are linked every 600 m. Each cell has the percentage of the true road that was timed, and then that of the wrong one, over 20 rides whose fixes drift by 5 m.

| Limits, km/h | The rider | Apart | 0.8.0 | A flat price | A class price in both | Chosen |
| --- | --- | ---: | --- | --- | --- | --- |
| 100 and 40 | 97 km/h on the first | 8 m | 78, 18 | 100, 0 | 100, 0 | 100, 0 |
| 100 and 40 | In a jam on the first | 0.5 m | 59, 35 | 0, 0 | 100, 0 | 59, 0 |
| 100 and 40 | In a jam on the first | 8 m | 85, 11 | 76, 0 | 100, 0 | 85, 0 |
| 50 and 20 | 43 km/h on the first | 8 m | 84, 14 | 100, 0 | 100, 0 | 100, 0 |
| 50 and 50 | On the first | 8 m | 84, 14 | 59, 4 | 31, 0 | 31, 0 |
| 50 and 50 | On the second | 8 m | 70, 25 | 39, 7 | 16, 2 | 16, 2 |
| 100 and 40 | Leaves the first for the second, and comes back | 0.5 m | 42, 53 | 0, 0 | 0, 100 | 0, 53 |
| 100 and 40 | The same | 8 m | 74, 20 | 34, 11 | 0, 35 | 0, 20 |
| 100 and 40 | The same | 15 m | 87, 7 | 77, 3 | 47, 3 | 47, 6 |
| 100 and 40 | The same | 25 m | 98, 0 | 95, 0 | 98, 0 | 98, 0 |

All three price speed, and match twice. A road is timed only if both matches take it.

- **A flat price** made the first match's roads dearer at each fix. It dropped every jam on a viaduct and kept the free runs, which would make the viaduct seem quick.
- **Forgiving drift** ignores the first 10 m of each error in the second match. Length, speed and changes of class then decide.
- With the price for a change of class in both matches, both took a street's riders to the motorway. So the first has none.

The last rows are not solved. A rider who leaves a motorway for the street beneath it, and comes back, has the fixes of one in a jam on the motorway.
One of the two must be wrong, or both dropped, and the jam is the commoner. Cyclists and walkers get no second match, since they take as long on either road.

## Bursts

Leaving such rides untimed would lose every ride of an app that records in the background. The newest fix of a burst was taken about when the burst came, so it is kept, with that time.
The ride is then one with few fixes. The newest is found by its place, since stamps that jitter change the order.
At first a burst took its last stamp, which was 20 s late for 200 fixes. And any two fixes at a hurried speed were joined, which merged two shuffled bursts 9 s apart.

## Crossings

A `level_crossing` counts unless all the tracks at its node are a tram's, a light railway's or out of use. Leipzig's marked segments fall from 342 to 146.
A crossing's own lights mark the path and not the street, whose lights are drawn at its junction. Leipzig's segments with lights rise from 1,714 to 2,439.
