# A map that is read in part

With 500,000 segments, 0.6.0 took each phone 10 s and 406 MB to start, since it made an object of every row.
Freeing those objects also held the event loop when a new map came (566).

## The file

Only the last option was built. Its figures are [at the end](#the-sizes-in-070).

| Option | Verdict |
| --- | --- |
| SQLite | Its bytes differ between versions, so a file that is rebuilt from changes cannot be checked against a signature. Each look-up also gives up the interpreter's lock, on every query's path. |
| Columns in order of id | New ids are random, so one district's roads would touch pages all over the file. |
| Pieces by zone, each fetched by its hash | With 5% of the roads redrawn, nearly every piece changes. |
| **Rows by zone, with chained hash indexes** | A device touches only its districts. The indexes need no sort, so a phone can rebuild them, and they need not travel. |

Each row says which revision last changed it. So any node can pack the changes since any earlier map from the
newest file alone. Details of varying size follow each zone's rows: today the successors, later the lines.

## Names

A register is named by the digest that 0.6.0 gave its first CSV. So publishing that CSV changes no id, and an
old store that was on it needs no comparison. The register alone proved too little: two maps that are built
after the same one may each give a CSV's new id to another road. So a map lists the digests of all before it,
and the authority refuses one that lacks the last edition's. New ids are drawn by a hash of both maps, which
lets a build be repeated.

An edition's number is not in the map, or a new holiday would send every phone a new file.

## What failed

- **Reading a CSV on a thread stalled the others for 1.7 s,** though no call was long. Each read of 8 kB frees the
  lock, too briefly for a waiting thread to take it, and that thread's 5 ms wait then starts again. Reading in
  batches, with a short sleep between them, brought it to 37 ms.
- **Merging the sorted runs of ids with a heap,** row by row. Sorting them by ranges, and finding zones a batch at a
  time, took a build from 9 to 6 µs of processor time for each road.
- **Splitting bare rows one by one.** Reading was half of a build. Decoding 256 lines at once as JSON took 500,000
  rows from 4.5 to 5.2 s of processor time to 3.0 to 4.0 s, in three runs of each, side by side on a busy machine.
- **A C-level cache as the mapping's own `get`** ran no Python for a hit, but refused a list as the default.
  It is now behind a one-line method.

## The sizes in 0.7.0

These are single runs, not compiled, on a busy AMD EPYC, and include the interpreter.

| `hivewise map build` of | Segments | Time | Peak memory | File | Travels as |
| --- | ---: | ---: | ---: | ---: | ---: |
| Leipzig, with `--mode car` | 36,864 | 2.0 s | 94 MB | 5.6 MB | 1.9 MB |
| Leipzig | 132,842 | 6.1 s | 155 MB | 19 MB | 5.8 MB |
| A made-up grid, in XML | 500,000 | 16 s | 345 MB | 61 MB | |
| The same `--after` it, with 3% redrawn | 500,000 | 69 s | 709 MB | 61 MB | |

From Andorra's extract of May 2020 to that of October 2021, 1.4% of the roads lose their history.

A CSV's 500,000 segments take 41 MB. They travel as 6.3 MB, or 0.5 MB after an update of 6% of the roads.
`python -m bench.maps.size` gives the figures below. A stall is the longest that another thread had to wait.

| Step | Time | Peak memory | Stall |
| --- | ---: | ---: | ---: |
| Open and check it, and read 1,400 roads | 0.09 s | 42 MB | 7 ms |
| Build it from a CSV | 5.1 s | 103 MB | 28 ms |
| Rebuild it from an edition's changes | 1.7 s | 85 MB | 7 ms |
| `map build --after`, on the operator's machine | 29 s | 685 MB | |

Finding a road's zone takes 5 µs the first time, and 0.2 µs after that.
