# Deposits as packed bytes

## The problem

A keeper made objects of every answer: 1,190 bytes of memory for one that takes 118 on the disk. After a restart it served nothing until it had read all of its disk,
and had been told of every record that a fellow held. A study found 9.6 GB and 374 s for ten million answers.

Real records are small. In a simulated city a phone had 116 answers in 14.5 records, and 4% of the answers had an exact day. So what a record costs matters as much as what an answer does.

## The layouts

Commit `bbefca05` has all three, in `bench/keeper_layouts.py`. Each took 100,000 records of 480 bytes, half of them a dozen at a time, and then lost 200.

| Layout | Bytes a record | Read in | A write, for each record | Which of two neighbours came first is told | Erased records left |
| --- | ---: | ---: | --- | ---: | --- |
| **A sorted file of packed records** | 512 | 0.29 s | 189 µs, 18 kB | 51% | None |
| SQLite, a blob for each record | 588 | 0.17 s | 126 µs, 35 kB | 56% | All 200, in the journal |
| SQLite, a blob for each context | 642 | 0.15 s | 802 µs, 285 kB | 53% | All 200, in the journal |

The order is from 500 pairs, so 4 points are chance. SQLite's journal was kept, to show what a deleted one leaves in free blocks. It also needs room to erase anything,
whereas the file overwrites a row where it lies. That was not played. The sorted file won on erased bytes, and it is the one whose power cuts and restores were already tested.

## What was built

| Part | How |
| --- | --- |
| An answer | An entry of 26 bytes (`storage/packing.py`). Stops and turns lie beside it, and an answer that three digits cannot hold is kept whole. Any slot of ten bits fits. |
| A record | One `bytes`, the same in memory, on the disk and between hubs. Its giver packs it once. |
| A context | A list of the records that offer it. Objects are made for a ranking, and the latest 120,000 offers' rankings are kept. A crowded row remembers its front, so it is ranked again cheaply. |
| Merging | Records lie in buckets of 16 to 32, each with a digest and one timer. A returning keeper compares them zone by zone while it reads its disk (`replica/pages.py`). The log has only the last 65,536 changes. |
| The file | Its index is in packed pages, and a sort writes frames of 4,096 rows. |
| 0.8.0's rows | Each is rewritten as it is read. A row has one form or the other, so a conversion can stop anywhere. |

A table's `generation` still rises with every change, and ends the replies that it has made.

The change of storage alone (`f8910745`, before it was rebased) gave the same replies, byte for byte, as its parent in schedules 20000 to 20099 with `--most-boxes 40`.

## Measured

| Answers | 0.8.0, 1 million | Now, 1 million | Now, 10 million |
| --- | ---: | ---: | ---: |
| Memory after a restart; the most in any phase | 1,177; 1,212 MB | 179; 226 MB | 998; 1,106 MB |
| The file | 118 MB | 48 MB | 482 MB |
| After a restart, its first zone is served at | 12.8 s | 4.3 s | 7.5 s |
| All of them at | 12.8 s | 5.8 s | 25.6 s |
| Its askers' last refusal is at | 12.7 s | 1.4 s | 3.5 s |
| Bytes sent for each answer meanwhile | 8.8 | 0.7 | 0.2 |
| After a wipe it is whole at | 34.0 s | 23.7 s | 628 s |
| Bytes sent for each answer meanwhile | 128 | 64 | 74 |
| The longest wait for its loop: a restart; a wipe; a midnight | 43; 53; 34 ms | 18; 55; 15 ms | 60; 118 ms; not measured |

These are single runs of `python -m bench.large_keepers`, compiled, on four cores of a machine whose load was 60 to 100 on 32. A wait includes any wait for a core.
0.8.0 was not run with ten million. A start with a million of 0.8.0's answers took 17.5 s and 309 MB at an earlier commit, and the file grew to 168 MB until its next sort.

`python -m bench.keeper_costs` has the rest. It leaves out encryption and the disk.

| | 0.8.0 | Now | The aim |
| --- | ---: | ---: | --- |
| A phone's first deposits, at each keeper | 0.96 ms | 0.64 ms | A third: **missed** |
| The same, in bytes between boxes | 12,452 | 6,068 | Half |
| A context's first question, with 3 deposits | 106 µs | 135 µs | No more: **missed** |
| With 12 | 199 µs | 235 µs | **Missed** |
| With 45 | 1,005 µs | 831 µs | No more |
| With 450 | 14.8 ms | 12.6 ms | No more |

Unpacking costs about 6 µs an offer. Crowded rows win that back because `idle_of` is now cached and `recency.py` compiled, which would have helped the old rows as much.

`bench.privacy.keepers --cities 2` links 39.0% of riders by the file's order, as before. By the days it links 39.8%, where it linked 39.2%. Coarse answers came between the two runs, and alone give 39.8%.

## What each later change gained

| Change | Gain |
| --- | --- |
| A row leaves out the zone and alias that its key has | 505 to 482 MB of disk |
| A midnight splices entries, and unpacks nothing | 78 to 24 µs a record |
| A row's dating keeps its few offers, and does not read them again | 90 to 58 µs to file a record |
| No dict of a table's records, and lists for unread rows, with the first change | 1,194 to 1,109 MB |
| Rows are read straight into their zones, and a record has 32 bytes less of fields | 1,080 to 1,025 MB |

## Wrong guesses

- That freed memory would be used again. What the reading thread frees stays in its own arena, so a dict of all the rows still cost about 50 MB after it was gone.
- That `msgspec` returns bytes of the right size. It keeps its spare room, so whatever is kept is copied.
- That a page of 4,000 answers was harmless. It made a turn longer than `test_slices.py` allows, and pages are 2,000 again.
- That packing would make filing cheap. A third of it is now finding which exact days the disk must keep, and a seventh is checking the entries.

## Left

- **All of ten million answers are not served within 10 s.** Each record still becomes one object, at about 20 µs here. Only tables with no object for a record would mend that.
- **A wiped keeper fills at 1.4 times the old speed, not 3.** It takes one page at a time from one fellow, and a link has 15 chunks in flight, so it waits about half of the time. Ten million took 26 times as long as one, and 17 times the processor time. Tests shared its cores, and it answered 17,000 questions meanwhile, so the cause is not known. Fetching different zones from several fellows at once was not tried.
- A new list takes 20 µs for each zone, in one turn ([670](bugs/670-keepers-freeze.md)).

## Twelve keepers

They were to follow, above 128 boxes, if the contract's cap allowed. It does not. This is the busiest box's share of the offers, times the number of boxes, in one generated city of 496 zones and 19,171 contexts. The cap is 20.

| Boxes | 8 keepers | 10 | 12 | 12, with the city wound round the ring |
| ---: | ---: | ---: | ---: | ---: |
| 129 | 19.9 | 21.5 | 23.9 | 16.3 |
| 200 | 19.6 | 19.6 | 24.8 | 16.0 |
| 400 | 18.1 | 23.6 | 28.4 | 19.9 |
| 1,000 | 21.4 | 22.0 | 22.0 | 20.8 |

Eight are already at the cap, since a box's zones lie together and some lie in the centre. Winding would make room up to 400 boxes, but it splits a route's legs and a phone's records among more keepers. So it stays eight.
