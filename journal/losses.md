# Losing trips, and converting a store

Times are from a shared 32-core AMD EPYC with ext4, at a load average of about 14.

## The write-ahead log

SQLite reads a log up to its first bad checksum, and takes the rest for a commit that never finished.
0.4.0 moved the log into the main file only at 16 MB or a clean stop, and phones' apps are killed. So a
phone's whole history could sit there: one flipped bit left 120 of 1,200 trips, with no warning.

| Option | Median commit of 20 trips, two runs of 400 | Effect |
| --- | --- | --- |
| As before | 1.2, 1.5 ms | |
| **A synced count beside the store, and the log emptied at each upkeep** | 1.4, 1.8 ms | Any loss is reported with its size. A bad log can cost only the last minute before a kill. |
| The count, and the log emptied after each commit | 3.0, 3.8 ms | A bad log costs nothing, at twice the time of every commit. |

The count alone makes the loss known, and the upkeep alone makes it small. Sixty commits within seconds, a
kill and a flipped bit still leave 120 of 1,200, now with a warning. The count includes erased trips, so a
crash in the middle of an erasure raises no false alarm. It also notices an old copy of the store.

The log is cut to nothing and not merely copied. Otherwise a bad bit would have its first part played over
newer pages. This supersedes the checkpoint at 16 MB in [store.md](store.md), except during an import.

## Converting

0.4.0 converted format 1 in one commit. The new tables were written to the log and then to the file, beside the
old ones, which took up to 2.8 times its size. With the stated twice, the disk stayed full and sharing went off.
Now the new store is a file of its own with no journal, renamed when it is finished.

| 100,000 trips | Format | Before | After, times that | Most extra room, times that | Start |
| --- | ---: | ---: | ---: | ---: | ---: |
| With ids, on 40 roads | 1 | 12.0 MB | 0.95 | 0.88 | 2.3 s |
| No ids, on 40 roads | 1 | 5.3 MB | 1.28 | 1.10 | 2.2 s |
| No ids, on 5,000 roads | 1 | 11.2 MB | 1.23 | 0.94 | 3.3 s |
| With ids, on 40 roads | 2 | 11.0 MB | 1.05 | 0.99 | 2.1 s |
| No ids, on 40 roads | 2 | 6.2 MB | 1.09 | 0.97 | 2.0 s |
| No ids, on 5,000 roads | 2 | 16.0 MB | 1.01 | 1.02 | 3.2 s |

The start includes learning the model again. The check asks for 1.6 times. Format 2 could have been altered in place in less room, but one way that never
touches the old file is easier to trust. A disk that fills after the check also leaves the old store whole.

## An older SQLite

Before 3.32 a statement may have 999 values, and we sent 9,000. Every error that we did not know was then
called damage, with advice to remove the file. Statements now follow the connection's own limit and use no JSON
functions, and an error that a sound file can give says to keep it. The tests set the limit on SQLite 3.40; no
older build was run.

## A log that is given a source

`--source` changes a log's ids, so a log that was imported before was stored again. Equal content with the
same id but for the source is now one trip, which takes the longer id. Keeping the short one would have merged
a second source's equal row as well.
