# Comparing two maps, once

In 0.6.0 every device worked out for itself which road of a new map was which, in its store and inside
queries. It was good on real maps. But nobody could correct it, each wrong case added a rule, and a split
road lost its history. Now ids are permanent, and maps are compared once, where an operator can review the
result. A node runs the same function only for a file that nobody built.

## Options

Made-up changes to Campo Grande's 24,924 roads. No option gave a wrong road here. The figures for the first
two are from the design's prototype.

| Roads lost or in doubt after | 0.6.0 | Place, length and one id | **The same, and the roads at its ends** |
| --- | ---: | ---: | ---: |
| 1% closed, 1% split, 5% redrawn | 0 | 35 | 0 |
| The same, with row numbers as ids | 10 | 737 | 0 |
| Those edits, a survey and new ids | 197 | 39 | 4 |
| New junction ids | 11 | 94 | 0 |
| A new origin | 0 | 88 | 0 |
| A new origin and new ids | 0 | all | 0 |
| New ids for roads and junctions | 24,921 | all | 24 |

The middle one takes 35 lines, and would do for an operator who can say `--same`. But a store on a network
that never publishes has no operator, and would have lost what 0.6.0 kept. So the chosen one also fits new
coordinates, and asks the roads at each end which junction they reach. It finds successors for all 291 split
roads. On Lima's 4,142 roads it left no doubt in any of these cases.

## Real updates

OpenStreetMap extracts, cut at each junction, with row numbers as ids. A match was checked against the roads'
whole lines, which the comparison never sees: 60% of the shorter must lie within 25 m of the other, and run its way.

| Extracts | Roads | Lost by 0.6.0 | Lost now | Have successors | Successors that fail the check |
| --- | ---: | ---: | ---: | ---: | ---: |
| Andorra, 18 months apart | 6,604 | 8.3% | 4.0% | 263 | 3 |
| Porto's centre, 28 months, onto a patchy map | 4,095 | 27.3% | 17.2% | 372 | 2 |
| Andorra, 83 months | 3,496 | 55.4% | 27.3% | 894 | 21 |

Only one kept street failed the check, in both directions, as it did under 0.6.0. It is 0.4 m long. Of the
successors that failed it, those looked at were slivers, or neighbours that share a short stretch after a
junction slid along the street.

The first version lost 5.8% of Andorra, which would have needed `--retire-many` for an ordinary update. The
guess was that mappers had replaced junctions, and allowing for that won back only 10 of 382 roads. In fact 182 still
joined the same two junctions, and a nudge had changed their length by over 5%. Those within 25 m and a third now get one successor.
The rest need the roads' lines.

## Random exports

`tests/maps/towns.py` makes six exports in a row, each with one or two changes: an even grid that is numbered
afresh, and an uneven town with service roads. These are 300 of each, on seeds that played no part in the rule for kept roads.

| | Roads sought | Wrong, 0.6.0 | Wrong now | Lost, 0.6.0 | Lost now |
| --- | ---: | ---: | ---: | ---: | ---: |
| Grids | 1,157,479 | 329 | 0 | 14.8% | 8.0% |
| Towns | 371,621 | 5 | 0 | 4.3% | 1.0% |

0.6.0's column is its matcher alone, without its store's further checks. A store's view, of 1 to 30 roads and
their witnesses, also gave no wrong road in 42,908.

## What failed

- **A loose fit.** Any fit within 250 m was accepted. Junction ids that had shifted by a street fitted that well,
  and its slack then hid the shift. A fit may now be out by 25 m and 0.4% of the map's size.
- **Trusting unchanged rows on a map that cannot be placed.** Six roads in 579,000 were such a row by chance,
  turned round.
- **Believing a road's own id with its junctions swapped.** A one-way street that was turned kept its times.
- **Always removing the usual shift.** A survey that moved roads 15 m each way left half of them 30 m off.
- **A run that turns back.** A street's two directions passed for one road that was split, and swapped.
- **Seeking successors for roads that were only in doubt.** Long runs of them matched round corners, and three
  streets in 1,800 exports got their other direction. [It is done now](bugs/1116-long-road-joined-to-a-short-one.md), but for runs that match road for road.
- **Believing any fit that has the map's outline.** An even grid that was cut one block further east, with row
  numbers as ids, passed for one that had moved. Each road got its neighbour's time, with no label, as in
  [an old bug](bugs/140-doubted-roads-vouched-past.md). Now two rival readings are tried: that the map stayed,
  and that it did not turn. If either puts a third of the overlapping roads on others of the same length and
  free-flow time, all are in doubt. The price is that a grid which truly moved by whole blocks needs `--same`,
  where 0.6.0 followed it if its lengths varied at all. The tables above are from before this rule.
- **Judging two rings of roads round each change.** With 6% changed, that is most of a grid. Two maps of
  500,000 took 133 s and 1.1 GB, and now take 43 s and 0.55 GB, both on a busy machine.

## Limits

An even grid that loses an edge, and moves or is numbered afresh, is the same file as another that lost the
opposite edge. One that moves by whole blocks is the same file as one that was cut further along.
A road that takes another's id, junctions, place and length cannot be seen. Nor can a turn of
a road that meets no other, if all junctions have new ids too.

## The tolerances of 0.7.0

**Two extracts** are compared by their lines, which leaves no doubts. Two roads share a stretch where each is the
other's nearest of its kind and direction, within 10 m, or 25 m on the same OpenStreetMap way. A road with under two
thirds of its length left is closed. A short road that was shifted along itself may pass to the next one.

**A CSV** has only midpoints, lengths and junctions. A midpoint may move 25 m (or 5% of the length), and a resized road
may change by up to 25 m and a third. Roads are followed through new ids for roads or junctions, a new origin, and a
change to `lon,lat`. Doubts remain:

- where a road and its service road both change, or all ids are new and the roads are redrawn too;
- where an even grid moves or is numbered afresh, and gains or loses an edge;
- where such a grid turns by right angles or moves by whole blocks.
