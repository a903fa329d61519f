# Format 5: the model as a cache

## The problem

0.6.0 learned every observation again if the calendar differed at all, and did so before it started. With 10 million rows, a
holiday next month stopped a box for 464 s. Maps, zones, erases and damage each had a relearning path of their own.

## Debts

Any such change now leaves a debt on the roads that it touches, and one worker pays debts in slices. A set-aside road is a debt
that cannot be paid yet, so it keeps its waiting counts with no code of its own.

We considered one pass over the table with a cursor. It publishes nothing until it ends, and every erase or new map during it
would have to patch it. Going road by road needs an index by road. [The first store](store.md) rejected that as one more page for
each road in each commit. The key that finds repeats now begins with the road, so it is that index too.

These are single runs of `bench/node/store_changes.py`, with 1 million rows on 500 roads. Times are the processor's, on a shared
32-core machine that was busy with other work. 0.6.0 was compiled, and format 5 was not.

| Change | 0.6.0 blocks | Format 5 blocks | Then, in slices |
| --- | ---: | ---: | ---: |
| A plain start | 0.49 s | 0.39 s | |
| A start with a holiday next month | 62.7 s | 0.57 s | |
| A start with a past holiday, on which every road was driven | 49.3 s | 1.3 s | 23 s; the longest took 0.49 s |
| A CSV with one road fewer | 0.79 s | 0.26 s | |
| An edition with one road fewer | | 0.01 s | |
| The conversion from format 4 | | 11 s | 18 s |

A new calendar still makes SQLite pass over all rows, to find its dates. An edition looks once at each road that the store has, and
reads only the changed roads' observations. The conversion still holds up the first start.

## What it costs

Imports are slower. Side by side and both as source, 200,000 shuffled rows with ids took 11.7 s against 8.9 s
(`python -m bench.node.store`). A whole node took 61 s of processor time against 41 s for 400,000 rows
(`python -m bench.node.imports`), which includes the new model and more questions meanwhile. The file is a tenth larger.

We guessed that keys by road would be the cause, since they scatter a log that is in time order. Writing them took 3.2 µs a row
against 1.3. Most of the rest is spread over wider rows, more objects for the garbage collector, and finding exits.

| The store's own time for a row, without learning | µs | 0.6.0 beside it |
| --- | ---: | ---: |
| As first written | 55 | 31 |
| With each id's meaning cached, and new rows not read back | 55 | 32 |
| Also with no search for rows later than all stored, and fewer collected objects | 45 | 28 |

An erase learns whole roads again, where 0.6.0 learned only contexts. Erasing one day of those 400,000 rows took 23 s against
8.5 s, and one road 1.2 s against 2.2 s.

## A log that comes in order

In a profile of such an import, the largest avoidable part was the test of whether new trips make a step. It sifts the old history again, and
weighs both. Three trips that are later than that history, and within 15 days of each other, always pass it, so they now skip it.

| `Store.add` of 100,000 rows on 84 roads, 5,000 at a time | Processor time |
| --- | ---: |
| 0.6.0 | 3.7 s (3.3 to 5.1) |
| Format 5, testing every step | 5.7 s (4.5 to 6.7) |
| Format 5, skipping the sure ones | 3.9 s (3.6 to 4.6) |

These are medians and ranges of six runs in turn, with the model compiled, on a busy machine. A shuffled log seldom has such trips, so it should gain little.

## A small commit

One observation used to change the row's page, one or two pages of keys, the log of cells and the state. Keys are now written once in
1,024 rows, and cells once in 16. A commit only lists its rows, and a start learns them again. That list must be replayed on the
roads as they were: under a new map, a published step came back as waiting.

## What failed

- **Teaching a long road in parts.** If the last part had under three rows, they waited, and then made a step with the rows that
  really were waiting. 0.6.0 had the same flaw at every 50,000 rows. Now all parts wait, and make one step.
- **An exit as a road's id in each row.** Erasing that road then rewrote every row that led to it, in one commit that a nearly
  full disk refused. A row now has an index into its road's exits, and an erase blanks one entry.
- **Comparing only the store's roads and their neighbours.** One road is too few to show a new origin 30 m away. The store also
  keeps up to 32 roads from all over the map.
- **Trusting the comparison for a road that was lost several maps ago.** Its neighbours' ids were stale, and seeded chains of
  exports gave it the other direction, or the next block. Such a road now returns only between its own junctions, or when told.

## Not carried over

A conversion cannot keep cells, since the model has changed. It keeps waiting counts, and works out again any cell that a past
holiday had left as it was. It does not do the second for a road that is set aside at the time.

## Exits and joins, after a first trial

- **Exits only within one call** left the turn's queue at 183 s for 120, for an app that sends a leg at a time, and at 184 s for all that 0.6.0 had stored. A leg now gets
  its exit from the rows stored just after it, and a conversion finds them too. That gives 123 and 124 s. The earlier leg was learned already, so its road is learned again
  after three such legs, or one for each 256 of its rows. A leg that is sent so writes 28 to 44 kB, not 22. An app that gives `next_segment` avoids that.
- **Scaling each piece of a joined road by its length** gave 219 s for 38 and 130, and 40 s for 32 and a short queue of 40. Adding up the legs that follow each other gives 170 and 74.
- **Not mended:** when a road with a turn's queue is split, all riders leave its first piece by the same exit. That piece pools those who turn with those who do not:
  153 s for 120. New observations would be pooled there too, since an exit looks only one road ahead.

## What is learned again in 0.7.0

A road is learned again from its own observations, 10,000 at a time. Writes and answers go on between those slices, and
a restart takes the work up where it stopped.

| After | Which roads | Meanwhile they |
| --- | --- | --- |
| A new holiday or weekend | Those driven on the dates that change | Go on answering |
| New offsets from UTC | Those with a time that came with an offset, and moves | Are withheld |
| An erase on a fog box | Only the contexts that lose observations, as a rule | Are withheld |
| An erase on a phone, or a new map | Those that gain or lose observations, and those that turn into them | Are withheld |
| A release with another model, or a damaged cache | All | Are withheld |

Observations that were waiting for a step go on waiting. A context that a new calendar would move by only one or two
observations stays as it was, since the change would show them.
