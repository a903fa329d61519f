# Erases: in slices, and by permanent ids

## The problem

In 0.6.0 an erase was one commit, which also learned its roads again. With 10 million rows, erasing a road took 18 s and a day 137 s, and
every observation waited as long. An erase that had to wait also followed its roads from map to map, and three known issues were left of that.

## Slices

An erase is saved among the controls, and its roads are withheld. Rows then go 5,000 to a commit, the roads are learned again in slices, and last
the model's cache is written anew and the file is blanked.

| 10 million rows on 1,000 roads | Rows | In force after | Longest wait of an observation | Over after |
| --- | ---: | ---: | ---: | ---: |
| One road | 10,000 | 0.2 s | 6.7 s for the last slice, and 0.5 s otherwise | 9 s |
| Then one day | 99,914 | 1.5 s | 1.8 s | 299 s |

These are single runs of `python -m bench.node.erases --observations 10000000` at `e6fc2aa9`, uncompiled, on a busy 32-core AMD EPYC. The study's rows were others.

Run again after the change below, at a load average of 60 to 150, they took 21 and 458 s, and the longest waits were 15 and 19 s. We did not separate the load from the change.

**The price is silence.** 0.6.0 went on answering from the erased trips until its commit. We first withheld each whole road until it was learned again, and a day touches every road.
With 600,000 rows, a real box left 99 of 209 questions unanswered for 20 s, where 0.6.0 answered all and took 7 s. Now a box withholds only the contexts that lose a row, which left
23 of 235 unanswered. It still took 23 s, uncompiled, so the work for each road matters more than that for each row.

| Question | Answer |
| --- | --- |
| Which rows does it take, if more arrive meanwhile? | Those up to the last row's number when it began. The store keeps that number, since a copy of the store numbers its rows in its own way. |
| What if a row is sent again before its slice? | It passes for a repeat, and is then erased. That is right only while the erase's call is still open. So once a caller may have been told, as after a full disk or a restart, observations wait until the rows are gone. |
| How can the blanking be in slices? | Between two of them SQLite may renumber pages, and so move stale bytes into a part that is done. So each slice does again the pages in those commits' journals, and those that left the free list. After a failed commit or another program's, the whole file is done at once. |
| Why does a phone delete in one commit? | Each commit must know the ends of all journeys that are left, and finding them reads every row. |

## Are large erases slower than in 0.6.0?

They seemed to take twice as long. With the model compiled in both, they take no more of the processor. These are medians and ranges of
three runs of `Store.erase` alone, on a busy machine.

| Erase | 0.6.0 | Format 5 |
| --- | ---: | ---: |
| One day of 600,000 rows on 500 roads | 8.4 s (5.7 to 9.7) | 8.6 s (6.6 to 9.7), or 9.1 s as source |
| Eight roads with 800,000 rows | 15.4 s (14.8 to 17.4) | 10.3 s (8.6 to 10.7) |

The call can still last longer, since observations are now stored between its slices. On an uncompiled box the second erase took 23 and 26 s,
and 240,000 rows that came meanwhile were stored in its first 7 and 9 s. We did not profile the rest of that call.

Checking each row's checksum twice, and not three times, gave 10.1 s (8.5 to 11.1). That is within the noise, so we left it out.

## Which roads

| Option | Verdict |
| --- | --- |
| Describe each road, and compare maps when the erase is carried out, as before | A second user of the comparison, where a wrong match destroys data and nobody reviews it. |
| List the store's own rows of roads | Means nothing to another copy of the store. |
| **List permanent ids** | Exact through any editions. An area is listed too, when it is given. |

A network that edits a plain CSV has a new register each time. For that, the list has a checksum of each road's junctions, midpoint and length,
and the store remembers its roads' earlier ids. We first left it at that, and so missed a road that the erase's own map had redrawn by a metre,
which 0.6.0 found. So a sealed erase still describes its roads, however many, and takes the one road between the same junctions in that place.
A road that was rebuilt there is another road. Nothing is shared after such an erase until the rider says so.

We first let those checksums count within a register too. The [state machine](store-machine.md) showed that they then take a later road of the same shape.

In a CSV one id may name a road that is set aside and another that is open. 0.6.0 guessed from their overlap whether they were one road rebuilt,
and so took a fork (546). Now they are one only between the same junctions. Otherwise the rider says which with an area, and the reply names what it spared.

## What stays a limit

A device whose store was ever away keeps each erase's filter, sealed (361). Rows that are away leave no fingerprints, so only something that decides the filter can find them later.

## The cost of large imports and erases

On a busy 32-core AMD EPYC, a fog box of release 0.4.0 imported 1 million observations in 45 s and 10
million in 624 s, using 609 MB of disk and 235 MB of memory (`python -m bench.node.imports --rows N`). Of
500 questions a second meanwhile, 0.3% were refused and none was late.

With 10 million observations, erasing one road took 9 s and one day 299 s, uncompiled (`python -m bench.node.erases --observations N`).
No observation waited over 7 s, or 19 s on a machine that was overloaded. A call with one observation writes 22 kB
(`python -m bench.node.commits`), or up to twice that if it gives the leg before it an exit.
