# Notices at every box

This supersedes where [notices](notices.md) live. What a reply says of them is unchanged.

## The problem

0.9.0 kept a road's notice as a record among the deposits of its zone. A deposit is safe to drop, since its phone sends it again. A notice is not, and yet every rule that drops, expires or blots deposits reached it.
Independent testers found ten bugs, [3101](bugs/3101-closed-road-is-vouched-open-after-a-lease.md) to 3110, in which a closed road was answered as open or an open one as closed.
The first entry had weighed "one set at every box" and turned it down, since receipts and dating would be new. That was the wrong guess: the machinery that it saved was what lost the notices.

## The options

Only the last was built. The others were ruled out by reasoning.

| Way | Verdict |
| --- | --- |
| Let no table become whole by waiting until the last notice has ended | A stand-in labels for up to 30 days. It mends one bug of the ten. |
| Treat a notice as figures, and drop those that a table cannot prove | `ca lost` then opens closed roads. |
| **Every box keeps all of them, in a file of their own** | A stand-in, an heir and an exporting box have them already. Ends, splits and registers are worked out on reading, so nothing is ever rewritten. |

## The rules

- **The unit is a command,** with those of its roads that no later one has named. Merging is all that changes a box's book, so an old disk or a copy can only lack something.
- **It is numbered once,** by when it began on the hubs' clock. A number ahead of that clock is outbid only at the start. A box with under two thirds tells nobody, so a command that fails there is gone.
- **A receipt** is as for a deposit in each zone, and also needs the disks of two thirds of the boxes. Any quorum then has one of them. Among over 40 boxes half of the giver's neighbours stand for those, since asking two thirds of a city is work at every box.
- **A box is level** once it has had all that its neighbours had, in this spell of quorum. Until then it withholds notices and labels. Where no box has any, it adds no label.
- **Heartbeats carry a digest.** It is 0 in a network that has had no notice and no `ca lost`. A box remembers the digests that it has covered, so one that is ahead pulls nothing from one that is behind.
- **Buckets go by the command's number,** and not by road. By road, a command for 1,000 roads would touch nearly all 512 buckets, and every box would pull the whole book. The newest bucket is sent first, since it replaces whatever makes the older ones differ.
- **The limit counts clearings and ended notices too,** since those are kept for 30 days.

## What no rule can tell

If every disk that had a clearing is lost, an old disk's closure looks just like the only copy of a true one. `ca lost` keeps what the boxes in reach have, where the operator can list it.
A box that returns later clears its own earlier notices that the others lack, so the list does not change behind the operator's back. Clearing them, and not deleting them, keeps merging the only change.

Wholeness is not proved for the book apart from the tables. That would need its own stuck state and its own `ca lost`. So if every box that had a notice is wiped or down, and the rest have a quorum for a whole lease, they vouch without it. That takes two thirds of the boxes.

## What was measured

The last two rows are from real processes, uncompiled, on a busy machine, once. The one before is from a book alone, and the rest are from the simulator.

| What | Result |
| --- | --- |
| `Drama` in `tests/deposits/test_notices_through_losses.py`: 30 seeds, 4 to 10 boxes, deposits off | 0.9.0 had 133 wrong of 3,872 unlabelled replies, in 14 seeds. Now none of 3,873 is wrong, so no label was added. |
| Eight boxes with no notices, for a minute with a restart and a wipe | The same 8,951 messages. They have 2.2% more bytes, for the heartbeats' new field. |
| A command for 100 roads, five times, among 8 boxes | Its receipt took 0.13 s, and each box was sent 2 kB. |
| The same among 150 | 0.13 to 0.25 s. Every box had it after 1.2 to 1.5 s, for 7.7 kB and 4.7 pulls each. Far keepers are sent only their own roads, so books differ in many ways for a moment. |
| With 50,000 roads | A restart pulls nothing. A box that missed one command is sent under 500 roads, and a wiped one under 55,000. |
| The worst book, of 100,000 commands for one road each | 78 MB of memory and 8.5 MB of rows. Reading it takes 1.3 s uncompiled, in slices. |
| Three boxes of 0.9.0 with 4,900 notices and 100 clearings, killed three times during the move | Each then listed the same number. |
| Those boxes, filled to the limit by commands for 1,000 roads | A median 0.46 s each, and at most 0.74 s. The next was refused in 3 ms. The whole list took 1.4 s. |

The case above, with every holder wiped or down, was tried 19 times on 6 and 12 boxes. In 9 the replies stayed labelled past the lease, and in the other 10 the wiped boxes still added to no quorum, so the run was cut short.
Nothing was run with over 150 boxes.
