# Starting a phone that has years of rides

## The problem

A phone with 1,380 rides in Leipzig (171,000 legs) took 5 to 7 s to answer its first route, and 140 MB. A new one took 0.7 s and 65 MB.
Each start read every leg again, to find the ends that it hides. Nearly all of the difference was that.

## The options

| Option | Outcome |
| --- | --- |
| Store only the hidden roads, and find the rest at the first new leg | Not built. The first ride would pay the 5 s, and an app in the background has 20. |
| Store no legs, and read those near a new one from `trips` | Not built. A new private area must take effect with no read of the disk, and needs them all. |
| A table with a row for each hour | Not built. It needs format 6, which 0.8.0 could not open, and its own erase and checksums. |
| **All the findings, in the first row of the model's log** | Chosen |

The log already has a checksum, is written in the same commit as the trips, and is written anew after each erase, by 0.8.0 too. So the format is still 5.
A start adds the rows that came after the checkpoint. It finds everything again if the release, the secret, the clock, a driven road, a private area or
the count of erased rows differs, or if the rows do not add up. Whatever finds the ends from nothing also writes a new checkpoint at its commit.

## What each change gains

These are processor times on the uncompiled source, on a busy machine. Medians of 3 to 15 launches, unless a part was timed by itself.

| Change | Gain |
| --- | --- |
| The checkpoint, with each hour's legs compressed, made every 2,650 legs | 4.99 s to 0.97, and 140 MB to 79. A new phone took 0.59, so that was not enough. |
| One every 670 legs | The legs since took 90 ms near the end of the longer period, and now a quarter of that |
| Checking the file's structure before the first commit, not at the start | 130 ms, which the first commit then pays |
| Those two together | 0.97 s to 0.74, against a new phone's 0.56. Memory is 79 MB against 63. |
| Loading hub code only in a hub | 3 MB, and imports of 0.28 s for 0.36 |
| Linking to a read-only map | 19 MB of disk. It was in memory once already. |

`python -m bench.node.old_phone` makes such a phone from made-up legs: 0.68 s against 0.59, and 75 MiB against 67.

## The costs

- The checkpoint is 5.3 MB, and is written about every fifth ride. With the journal and its spare that is some 16 MB.
- The first start of a day commits, so it still checks the file. It took 0.27 s more than a new phone's, which is about 1.5 times a whole launch.
- The first start after an upgrade is as slow as before. So are an erase, a new map and a new private area.
- Storing a ride just after a start takes 0.59 s, where it took 0.49.
- A damaged file of 8 to 64 MB no longer stops the start. The node warns and stores nothing, and leaves the file as it is.
- A start now gives what a phone that had never stopped would hold. That is the same as finding all again only if a leg's part depends on nearby hours alone,
  which a running phone relied on already. It was the same on the Leipzig store, and in the 60 random lives of `tests/store/test_checkpoints.py`.

## What failed

- Mapping the file into memory took the check from 130 ms to 70, but counts the whole file as the app's memory, and turns a failed read into a crash.
- A hard link would spare any map its copy. But a `cp` over the original would then cut the file short under a running node, so only a read-only map is linked.

## `hivewise ask`

It took 281 ms in 0.8.0, and now 119. Python with `socket` and `json` takes 29. These are medians of 25 runs by turns, in processor time.

| Change | Gain |
| --- | --- |
| Plain questions are read without typer, which loads pydantic | 286 ms to 172 |
| No check and load of the compiled build, no `email` parser, and no taking the interpreter apart | To 147 together. The first two were 12 to 16 ms and 5 of the imports. |
| Checking the config's time zone without listing its changes, and not loading the reader of logs | To 122 together. The second was 6 ms of the imports. |

A quarter of 0.8.0's time would need a second client with no asyncio or msgspec, which take 46 ms to load.

## `observe` of one row is no faster

It takes 13 to 14 ms in the store, of which 4 are processor time. The rest is the six syncs that [a commit](commits.md) makes, one after another.
We replayed those writes alone, by turns, 200 times each on ext4:

| Way | Median |
| --- | ---: |
| As shipped | 5.6 ms |
| The spare overwritten in place, not cut short | 4.9 ms |
| The journal too | 4.4 ms |
| One synced append | 0.4 ms |

So the number of syncs is the cost, and leaving the files in place would keep old pages on the disk for a fifth of it. Three times as fast needs the
acknowledgement to rest on a log beside the store. A copy by `VACUUM INTO` would then miss acknowledged rows, and a deleted log would lose them (bug 3). We kept the six.
