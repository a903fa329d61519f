# Exact erases

An erased row must stay out when it comes again, and no other row may be taken for it. Release 0.9.0 hashed each of a row's labels with each name of its road.
That matched too much (bug 3138), and took more room than the row (bug 3142).

## Which road was it?

| Rule | Verdict |
| --- | --- |
| Delete the names by place and by length | Rejected on paper. Erased rows would return after a CSV renumbers everything (bug 1504). |
| Use them only after a map has changed some id | Rejected on paper. One changed id would open them for every road. |
| List each erased road's names once | Rejected on paper. The list would show where something was erased, with no guess at a trip. |
| **Each name unlocks a 32-bit tag of the road, and the labels are hashed with the tag** | Built. A match is dismissed if the map still has another road with that tag. |

A row with an id and a source on a CSV now leaves 4 names, 4 labels, a send and a fingerprint: 80 bytes, where it left 141.
A name's first half is as it was, so one file holds the hashes of every release, and most rows still pass with one look for each name.

## No room for the hashes

Deleted rows free no room on the disk, so a large erase can run out of it whatever a row leaves.

| Rule | Verdict |
| --- | --- |
| Wait for room | That was the bug: every road stays withheld. |
| Go on with no hashes | Rejected on paper. Erased rows would return in silence. |
| Keep any erase by period as a bound alone | Rejected on paper. It would shut out late rows on disks that have room. |
| **Give up the erase's hashes when room runs low, and refuse its period aloud** | Built. The period is in the name of an empty file. |

## Fingerprints

[The store](store.md) chose 40 bits with a thousand erasures in mind, and so that trips could not be listed from them. One erase may have millions of rows (bug 3412), and hashes of 64 bits have lain beside them since 0.8.0.
They now have 64 bits too. A length that grows with the store was rejected on paper, since every reader would need a table of lengths.
