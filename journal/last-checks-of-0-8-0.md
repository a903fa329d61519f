# The last checks of 0.8.0

## Two audits on real processes

A model that wrote none of the product wrote a rig that records clients' requests under load and faults, and a checker for the record. That caught all 14 breaches that were planted in it.
The faults are kills, pauses, cuts, wipes, restores, changes of list, lease and edition, and a rolling upgrade from 0.7.0 with sleeping phones. Riders ask, erase and change their controls.

| Code | Played by | Runs | Replies |
| --- | --- | --- | ---: |
| `5523a2aa` | The rig's author | 15, with up to 130 boxes | 194,616 |
| `7986a204` | One of the product's authors, with the rig unchanged | 5: 2, 5, 20 and 130 boxes, and the upgrade | 66,483 |

After the second, one fix was undone ([1211](bugs/1211-loss-declared-too-soon.md)) and one was made to exports ([1503](bugs/1503-export-names-an-added-node.md)).

- **Held in both:** one reply, no loops, no lost trip, no erased answer after its receipt, no withdrawn figures on a box's disk, no missing label, and the share of good answers in stable periods.
- **Broke in the first:** with 130 boxes on four cores, 38 replies were late and three calls timed out. The rig itself lagged during 36. A slow upgrade had late receipts while both releases ran, which the checker has excused since. It also found bug 1405.
- **Not checked:** the other promises of privacy, the model's figures, a real loss of power, NATs, the enrolment service, and the end of labels with 130 boxes.

Under one script of faults, 0.7.0 and `5523a2aa` each labelled 17.3% of about 20,790 replies.

## 5,000 fresh schedules

The seeds were chosen beforehand, and played on `7986a204` with `--most-boxes 20`, so they say nothing of larger networks. **33 failed.** A seed with several kinds of breach is in its worst row.

| Breach | 950000 to 951249 | 952000 to 953249, `--sleep` | 954000 to 955249, `--sleep --routes` | 956000 to 957249, `--deposit-s 0` | Bug |
| --- | --- | --- | --- | --- | --- |
| A missing label | 950512 | | | | 1507 |
| A replaced answer | 950774 | 952829 | 954451, 955109 | | 1505 |
| `unpublished_confidence` | | | 955099 | 956491 | 1506 |
| A late receipt | 950800, 951085, 951202 | 952077, 952547, 953001 | 954013, 954366, 954453, 955054 | 956077, 956737, 957005 | Perhaps 967 or 1025 |
| A late start | | 952145, 952732, 952953 | 954933 | 956665 | Perhaps 79 or 1117 |
| Too few good answers at the end | 950918 | | 954076, 954253, 954562, 954775 | | Perhaps 968 or 1119 |
| One box with too many offers | 950605, 950819 | | | 957209 | Perhaps 1080 |

Those of the last four rows were not traced.
