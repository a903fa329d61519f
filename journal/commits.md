# What one commit writes, and what SQLite really promises

## The problem

A detector that sends each vehicle as it passes made 0.6.0 write 81 kB for each: 7 GB a day at one a second, often on an SD card.
A commit changed six pages of 4 kB. Each was written to the journal, to its spare and to the store, and then came the tally.

## The options

`python -m bench.node.commits` gives kB for one observation, over 320 commits on a store of 20,000. The bytes are those that the kernel
charges to the process on ext4, so they leave out the file system's own journal. Its times are not given here, as the machine was too busy.

| Way | Format 4, pages of 4,096 | 1,024 | Format 5, 4,096 | 1,024 | 512 | What it gives up |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Journal and spare, the tally synced each time | 80.3 | 49.4 | 54.2 | 25.8 | 25.5 | |
| **The same, the tally synced every 10 s** | 76.1 | 45.3 | 50.1 | **21.6** | 21.4 | No observation. See below. |
| `synchronous = NORMAL` | 72.1 | 41.2 | 46.0 | 17.5 | 17.4 | A torn journal is caught only by a checksum of every 200th byte. |
| No spare | 50.9 | 36.2 | 33.5 | 17.2 | 17.3 | A kill and one bad bit can damage the store (bug 138). |
| WAL, emptied after each commit | 43.6 | 33.5 | 26.1 | 18.6 | 18.6 | The same, if the kill comes while it is emptied. |
| WAL alone | 22.3 | 11.4 | 13.1 | 6.7 | 5.6 | One bad bit, or a deleted log, loses acknowledged trips (bug 3). |

By itself, the smaller page saves 31 kB, format 5 saves 26, and the tally 4. A small commit in format 5 changes three pages, so with 1,024 bytes
each its journal fits one block of the disk. What is left is five blocks, or 20.5 kB: the journal, its header again, the spare, and two of the store.
The aim was 20, and a real node writes 23. Every row under 20 gives up a fault that is survived today, so we took none.

WAL would have had least code beneath SQLite. It was not chosen since it has one copy of a page while that is being overwritten. A log of our own,
kept twice, would write about 8 kB. It was not built: the store would no longer be one file between commits, and `VACUUM INTO` would miss the latest trips.

## The costs

- The tally is still written at each commit, so it outlasts a kill. If the power fails and the store is then lost too, the warning may count too few, by
  the observations of 10 s.
- We feared for imports. For 500,000 shuffled rows, side by side, small pages took 76 s of processor time against 73 s, and both wrote 1.05 GB. Blanking
  the file after an erase took 0.20 s against 0.05 s.
- SQLite assumes that a write cut short harms no bytes beside it. That now also covers the other three pages of a block. Flash has far larger pages than
  either size, so the assumption was needed before.

## Four wrong assumptions

| We assumed | In fact | Now |
| --- | --- | --- |
| A program may set `schema_version`, which held the spare's mark. | Defensive mode ignores that. | The mark is the last eight digits of `user_version`, after the format. |
| The journal mode can always be set. | WAL mode lasts, and cannot be left while another program is connected. | The node stores through the log, empties it after each commit, and warns. |
| The journal lies beside the store's name. | It lies beside a link's target. | The path is resolved once. |
| Android is `"linux"`. | From Python 3.13 it is `"android"`. | Both get the descriptor's lock. |

A table for the mark would have left `user_version` plain. But SQLite writes the header's page first, and a kill before the next would leave a commit that the
spare could not recognise. The price is that 0.6.0, when it refuses a new store, names a format of nine digits.

A standing read lock would have kept WAL tools out in three lines. It would also keep out `ANALYZE`, and does nothing about a tool that connects while the node is stopped.
