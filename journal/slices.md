# A keeper's work in slices

## The problem

Keepers froze for seconds at a restart, at midnight, and every 50 s while deposits came in. A stall of over 3 s also costs 130 s of labels.

## What changed

| Work | Now |
| --- | --- |
| Reading the disk, lapses, midnights, deleting a zone | Jobs that take turns, 1,000 answers at a time (`hub/slices.py`). A record is never split. |
| A question while its table is behind | It brings its own row up to date. Labelling meanwhile was rejected, since that would happen every night. |
| Writing each new record again after 50 s | Only when a row comes to need its exact days. |
| Dating the whole disk anew when the clock moves | The header holds the difference. |
| Compacting the log of changes | It is in pages, from which entries are removed. |
| A new calendar | Each row is judged when it is next ranked. |
| The garbage collector | Compiled rows and offers are in no cycle, and are hidden from it. It still took 0.3 s to walk deposits' lists, so those are too. Freezing the heap was rejected, since every link then alive could leak. |

With 3.6 million answers, the longest turn was 20 ms while they came in, 14 ms after a restart, 8 ms at midnight, 87 ms in a handover and 23 ms when all were revoked. The changes were not measured one by one.
Tables have since been [packed](packed-tables.md).

On real processes that shared a busy machine, no reply was late in one run of each of the independent tests. The worst took 0.04 s at midnight
(45 MB), where 0.7.0 took 2.2 to 3.1 s, and 0.18 s while 124 MB came in, where it took up to 2.7 s for 65 MB.

In a soak of 45 minutes, with about 50 questions and 10 changes a second, four real boxes began at 78 to 82 MB and ended at 83 to 85 MB.
After minute 16, three grew by 0.2 MB or less, and the fourth by one step of 2 MB.

## Left

Going over the tables still takes a step for each zone, and a new list works out each zone's keepers in one turn.
