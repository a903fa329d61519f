# A keeper trims a deposit only by exact proof

## The problem

Twice a keeper knows of a later record, but cannot keep it: when its disk is full, and when it has only hearsay of that record's offers.
On a full disk it cut the whole deposit down if anything differed, and so lost answers that had a receipt ([bug 3114](bugs/3114-full-disks-lose-a-receipted-deposit.md)).
For hearsay it kept whatever had the same confidence, count and idleness, and so served erased times ([bug 3125](bugs/3125-hearsay-keeps-an-erased-time.md)).

## The options

| Option | Erased figures | Other answers | Verdict |
| --- | --- | --- | --- |
| Cut all, whenever anything differs | Go | Lost for a mere addition | It is the first bug |
| Cut all, only if something was dropped or changed | Go | Adding a road changes the zone's coarse answers, so still lost | By reading. Not built |
| Hearsay carries a hash of each answer's figures | Go | Stay | A relay could try figures until one fits. Not built |
| **Keep just the answers that the later record shows** | Go | Stay | Chosen |

## The rule

`hub/storage/trimming.py` has it once, for both. On a full disk the proof is the later record's own figures. In hearsay it is the answer's version, which is a keyed hash that askers are told anyway.
With no proof, as from a phone or relay of 0.9.0, nothing stays. What goes keeps its confidence, and counts for labels.

- A disk's row is not rewritten at midnight. So an answer also stands if the later record has what it was to become.
- A record that hearsay has trimmed takes the number of the record that was passed on. With the old number plus one, two keepers could hold different trimmings under one number for good.
- A trimmed row keeps its number on a full disk, since the later record has no receipt from this keeper.

The seeded test in `tests/deposits/test_erasing.py` adds, erases and replaces roads while the disk fills and the keeper is killed. It fails on 0.9.0.
The scripts of both bugs pass. The simulator's models give one version to all their answers, so the schedules exercise only the cutting of all.
