# A keeper's turn, as records and riders grow

## The problem

[Slices](slices.md) bounded a turn by a table's records, but not by one record, or by one road's riders. Testers froze keepers with each
(bugs [3149](bugs/3149-large-deposit-freezes-keepers.md), [3150](bugs/3150-route-over-a-big-boxs-roads.md), [3193](bugs/3193-route-over-popular-roads.md) and [3194](bugs/3194-midnight-on-popular-roads.md)).

## The rules

- **A change costs what changed.** A deposit is compared with its last, and only the rows of answers that differ are touched. A midnight moves no deposit at all.
- **An answer is found by halving,** in a record that stays decoded if it has over 256. Keeping each answer's place in its row would add memory to every small record too.
- **A live expert's reply costs one assignment.** Its offers share the last digest, and an answer stands while its own is the same.
- **A crowded row is sifted ahead of questions,** 256 deposits at a step, in at most about a quarter of the processor and only while no other sliced work waits.
  Sifting as each deposit is filed was not built: one commuter's record would bring a hundred rows to their limit in the same turn, and loading would be several times slower.
- **A leg that must rank over 32 offers takes its turn,** and sifts its own row if that is behind. At its deadline it is refused. A lent zone ranks at most 4,000 offers for one making.

## The figures

One table, compiled, in processor time on a crowded machine. Each is from one run.

| Work, in ms | 0.9.0 | Now |
| --- | ---: | ---: |
| File and date a first deposit of 23,000 answers | 6,865 | 97 |
| The same, with one answer changed | 6,731 | 19 |
| Add 23,000 live offers to those rows | 6,724 | 108 |
| Rank 20 rows of 15,000 riders each, for the first time | 2,497 | 4 |
| Sift those rows beforehand, in all | 0 | 1,568 |

## What still grows

- Packing, filing and dating one record is one turn, and linear ([bug 3300](bugs/3300-large-record-is-filed-in-one-turn.md)). Packing those 23,000 answers takes 40 ms more.
- Taking a deposit out of a row searches its list. That is 3.4 ms for a record of 20 answers among 15,000 riders.
- If a row's leader, or one of its slowest or quickest, goes while its times are uncontested, the row's days are judged again from all its riders.
- If 16 of a row's front are not served at one time, all its riders are ranked.
