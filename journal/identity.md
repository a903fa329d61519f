# Telling a repeat from a new observation

## The problem

After a map gave an id to another road, 0.6.0 guessed whose ids a log had, from how many of its rows matched stored ones. Six
fixes in a row tuned that guess (bugs 287, 406, 407, 418, 463 and 470). None could end it: an old log with some rows corrected,
and another road's log that mostly agrees, are the same bytes.

We played 175 seeded stories of `tests/store/repeated_logs.py`, with 57,584 rows and no ids. All are hard cases.

| Design | Rows lost | Rows doubled | Stories that need the user |
| --- | ---: | ---: | ---: |
| Guess by chance (0.6.0, from its review) | 1,366 | 4,497 | 0 |
| **Refuse, until `observe --map` says whose ids they are** | 0 | 0 | 137 |

## Which rows to refuse

| Rule | Verdict |
| --- | --- |
| Every row dated before the change of map | Rejected on paper. It refuses a new log whose times the former road never had, and it trusts the device's clock. |
| Only rows that equal one of the former road's | Rejected on paper. An old log's corrected rows would go to the wrong road. |
| **Rows no later than that source's last on the former road** | Built. It needs one read of that road. |

An old log that was never imported, and is later than all of the former road's rows, is still taken in the present ids. So is any
log of an id that has no rows. Nothing on the device tells otherwise.

We first assumed that a row with an id is never in doubt. The seeded stories showed otherwise: a corrected row has a new id, and
went to the road that has its segment's id now. Such rows are now refused if the same call repeats rows of the former road.

A road that was split, or rebuilt between the same junctions, counts as the same road here. Otherwise a log that is imported
every night would be refused for good after one edit, and neither map would be the right one to name.

## Sources and clocks

The source used to be written before the id, so any slash might end it (bug 408). It is now a column. Old ids stay whole, and
are marked as perhaps having a source in them. The cost is that an app's own ids `van/1` and `1` are now two observations.

0.6.0 sought a row under every zone that the store had had, and numbered autumn's repeated hour again for each. A time with an
offset is now keyed by its moment, which removed both steps and bug 416.

Three things for old stores could not move into the conversion. Format 1 kept only a hash of a file's ids. Release 0.5.0 rounded a
seventh decimal. And a road that 0.5.0 matched wrongly can be seen only with a map at hand.

## The rules of 0.7.0

| Sent with | It is known by |
| --- | --- |
| An `id` | Its source and id. The same pair with other content or another mode is refused. |
| No `id`, in a file | Its source, road, time, weather and seconds, and which of the file's equal rows it is |
| No `id`, through the API | Nothing. Each send is another observation. |

One leg counts once if it comes in several of those ways. So a log may later gain ids, a source or modes, and its stored
rows take them. Rows with different sources, or different told modes, are never one. A time with an offset is compared as a
moment, whatever the city's clock shows.

An id may have named two roads on one device, if a new CSV gave it to another. A log's rows could then mean either. They are
refused if they are no later than that source's last observation on the former road. Give `hivewise observe --map FILE`, with
the map whose ids the log has. Split a log that has the ids of two maps. Rows with ids are refused only if the same call
repeats some of the former road's, and other sends through the API never are.

## Exits

A leg with no `next_segment` gets its exit from the leg that follows it. That one must come in the same call, or among the
next rows stored: 16, and two more for each in its own call, if that has at most 2,000. Converting a store finds its exits too.

## Erased rows under all new ids

An erased row leaves only keyed hashes, and its road leaves the store, so a new map cannot carry it along (bug 1504).

| What the hash has of the road | Verdict |
| --- | --- |
| Nothing | A counter's equal rows on other roads were dropped. |
| Place within 200 m, and length | Misses a moved origin, and takes the other direction and the next street too. |
| The road itself, sealed under the row's content | Rejected on paper. A guess at a trip would no longer need its road. |
| **Place within 20 m, length and heading, in the store's own frame** | Built. On a grid of 64 like roads with one row each, only the erased one is left out. |

The frame is three points, which each new map moves as it moved the landmarks. Where no id pairs any, an outline of the same size gives the shift.
A CSV has no headings, so the roads at the two ends give one. Only rows from before the last change of map are sought in this way.

## Two logs, or one

A file that shares rows with the store may be a longer export, a corrected one or another log (bug 1681). The store does not know which file a row came from.

| Rule | Verdict |
| --- | --- |
| Store the equal rows if each side has rows that the other lacks | Rejected on paper. One corrected row would double a whole log. |
| Doubt unless the equal rows are the file's first or last | Rejected on paper. It misses two logs that begin alike. |
| Keep each row's file | Needs a new format, and a file's name says little. |
| **Doubt if the store has rows with no source, in the file's period, that the file lacks** | Built. It takes one count, and only for a file with both new and equal rows. |

The new rows are right either way, and are stored. So a second run of the same command finds nothing new, and reports nothing. Rows that name their own source are not checked.
