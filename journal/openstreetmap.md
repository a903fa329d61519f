# Segments from OpenStreetMap

## The problem

An extract has ways, which mappers cut wherever a tag changes and which meet every footpath. A segment should be
long enough to time: with a fix every 10 s, one time in ten on a road under 50 m is a third wrong. And one map must
serve cars, buses, bicycles and walkers.

## Where to cut

Leipzig, with 5,024.5 km of directed road for cars in every row:

| Modes | Join under | Segments | Of them for cars | Those under 30 m | Their median |
| --- | ---: | ---: | ---: | ---: | ---: |
| car | none | 38,920 | 38,920 | 17.1% | 87 m |
| car | **30 m** | 36,864 | 36,864 | 11.9% | 92 m |
| car | 50 m | 35,966 | 35,966 | 12.2% | 96 m |
| all | none | 150,409 | 56,269 | 30.6% | 57 m |
| all | **30 m** | 132,842 | 45,165 | 9.8% | 78 m |
| all | 50 m | 127,830 | 41,299 | 10.7% | 89 m |

Paths alone would have made three in ten car segments too short. One rule handles them and the mappers' cuts: along a
run that offers a car no turn, cut only where both sides are 30 m long. A path at a dropped cut takes the id of the
nearer junction, so its line may end up to 30 m from the next one's start. That gap is why the limit is not 50 m.

The short segments that remain lie between two real junctions, as across a dual carriageway. Merging those junctions
would invent turns for the matcher, so they stay.

Two graphs, one for motors and one for the rest, would keep paths from cutting car segments at all. It was not built:
most streets would be in the map twice, under two ids.

All modes are the default, or a cyclist's ride through a park would silently match nothing. It costs three times the
time and the size, and `--mode car` gives that back.

## Comparing two extracts

The comparison for CSVs knows only midpoints, lengths and junctions. With lines, each changed road is sampled every
4 m, and two roads share what each finds nearest of the other.

| Roads that lose their history | By midpoints | By lines | Disagree with node ids |
| --- | ---: | ---: | ---: |
| Andorra 2020 to 2021, cars | 5.0% | 1.3% | 2 of 731 |
| The same, all modes | 6.0% | 1.4% | 9 of 2,168 |
| Andorra 2013 to 2020, cars | 36.8% | 11.8% | 4 of 1,352 |
| Porto's centre 2020, onto a patchy map of 2022 | 12.6% | 8.2% | 0 of 550 |

The last column checks against something that the comparison does not use. It takes the changed roads of which over
half the length kept its pairs of nodes, and counts those where most of that is not on the successors. Fourteen of the
fifteen are under 30 m long with nodes that moved 5 to 14 m, so they fell on the next stretch. Midpoints had no such
case. They take 0.1 to 0.4 s, where lines take 1.5 to 7 s.

## Time and memory

| Leipzig | Cars | All modes |
| --- | --- | --- |
| Reading and writing, as first written, without 0.6 s to start the command | 2.5 s | 4.4 s |
| The whole command, with kinds of way filtered in C++ and only the wanted modes' tags read | 2.0 s, 117 MB | 5.3 s, 183 MB |
| With two decoding threads, not one for each core | 2.0 s, 94 MB | 5.4 to 6.1 s, 155 to 163 MB |

The aim of 2 s and 150 MB came from a reader of cars' roads, and is met for those. With all modes it is missed. What
remains is Python's cost for each tag, node and segment, spread evenly.

## Wrong guesses

- Rounding a nearly whole overlap up to the shorter road let one road's shares add up to 1.67. They are now scaled to 1.
- A way with one node inside the extract was dropped, but its node still counted as a junction, and cut 262 more
  segments in Leipzig.
- One pass, nodes then ways, is the usual way to read. Overpass may put nodes last or leave them out, and an editor's
  negative ids do not fit pyosmium's index. Each would have looked like a clipped way, and been left out in silence.

## The rules of 0.7.0

An extract is PBF or XML, plain or in gzip or bzip2, under any name. A way that leaves the extract ends at its last
node there. History files and change files are refused. The map is under the

| `highway` | Modes | km/h with no `maxspeed` |
| --- | --- | --- |
| `motorway`, `motorway_link` | car, bus | 100, 40 |
| `trunk`, `primary`, `secondary`, `tertiary`, their links | All | 80, 60, 50, 40, 40 |
| `unclassified`, `residential`, `living_street` | All | 30, 30, 10 |
| `busway`, `bus_guideway` | bus | 50 |
| `cycleway`, `path`, `track`, `service` (no driveway or parking aisle) | bike, walk | 20 |
| `footway`, `pedestrian`, `steps` | walk | 20, 20, 3 |
| None, with `route=ferry` | All | By its `duration`, or 10 |

- **Access.** `no` or `private` in the most specific access tag bars a mode. `bus`, `psv`, `bicycle` and `foot` can also
  admit one. `--mode car --mode bus` leaves out the other modes' roads, which makes a city's map about a third the size.
- **Direction.** `oneway`, roundabouts and motorways bind all but walkers. Contraflow tags exempt buses and bicycles.
- **Speed.** The free-flow time is at `maxspeed`, in km/h, mph or knots, and for each direction. It is only a ceiling
  for walkers and cyclists, who go at their own pace.
- **Stops.** Traffic signals, level crossings and movable bridges set `signal` and `crossing`.
- **Short edges.** Ways are cut wherever they meet. A piece under 30 m is joined to its neighbour, unless a car can
  turn between them or their modes differ. A path that met the street there leads to the nearer junction.

Turn restrictions, barriers, conditional tags and ferries that are only relations are not read. Nor is anything
beyond 85° of latitude. Roads drawn in an editor are read, but so are those only marked `action="delete"`.
