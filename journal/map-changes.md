# Trips and a map that changes

0.4.0 tied a trip to its segment's id, and its guide said never to reuse one. But most converters number
roads anew at each export. With id 1 given to an 8 km road across the city, a van offered its private home
street's 60 s for that road, with no warning. A changed length or place kept the old trips too, and a
file that was cut short loaded in silence.

## Where the tie is kept

Only the last option was built; the others were rejected on paper.

| Option | Verdict |
| --- | --- |
| Refuse a map that changes a known id | A phone that slept through a change could never start, and a road that is rebuilt must be allowed to change. |
| Rewrite each trip's id at a change | It needs room for the whole store, and a full disk would leave trips on the wrong road. The id is also part of a trip's checksum, of its identity for retries, and of an erased trip's fingerprint. |
| Put the road's description in each trip | About 50 bytes more for a row of about 40. |
| **A row for each description of a road, named by the trip's id and a generation** | A change writes only the list of roads that moved, so it works on a full disk and can be undone. It made the store format 3. |

A trip keeps the description from its own time. Updating that at each map would let many small changes
add up to another road.

## When it is the same road

Place and length alone were the first idea, since they survive any numbering. They fail on a grid: move
the origin by a whole number of blocks, and every road lies exactly where another one did. They also cannot
tell the two directions of a street apart. So a road must keep its id or its junctions as well, and
whatever is in doubt is set aside. An export that renumbers both loses the history, with a warning.

The tolerances, 25 m and 5%, are a judgement, and were not measured on real exports. A new id must match
within 2 m, or a closed road's trips would go to the service road beside it.

By that rule a new origin, or a change to `lon,lat`, would set every trip aside for good. The store's own
roads cannot show such a change, as a phone may know only one. So it keeps about 32 roads of the last map.
If most keep their ids, junctions and lengths but not their places, it is the coordinates that changed. That
needs 8 different lengths, since on an even grid a renumbering looks the same.

## A map cut short

A file cut at the end of a row is a valid map, and many good files lack the last line break. So it is not
refused. Nothing is lost by loading it, and the node warns when a map is over 1% smaller than the last.

## Memory

Twenty reloads of 50,000 segments took a phone from 82 to 268 MiB even after the cache of maps was cut from
four to one, which we had taken for the cause. The old router's cycles held each map until a full collection,
and the function that starts a node held the first. With a collection after each reload, and that
reference dropped, the peak is 109 MiB.
