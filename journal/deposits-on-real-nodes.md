# Deposits on real nodes

## The problem

The router whose keepers answer for sleepers had a disk only in the simulator. A real one must do four things:

- hold a write through a crash, since a receipt rests on it;
- lose a withdrawn figure's bytes within a minute;
- confirm nothing while it is full;
- show when it is an older copy, which would revive an erase.

## The file

| Option | Verdict |
| --- | --- |
| Write the whole file each time, as the router's memory is | Not built. Rewriting 106 MB took 1.7 s, and each receipt would wait for that. |
| SQLite | Not built or timed. It has no checksums, and the store of trips needed its own scrub to get erased rows out of its pages. |
| Append frames, and overwrite replaced values with zeros | Chosen: `node/runtime/rowfile.py`. |

Each frame has a random label, and counts once the file's [note](restores.md) bears that label. One test then covers a
restored folder, a restored file, a lost end and a damaged index: the noted frame cannot be reached. Each value has a
checksum too. A file that fails keeps only the device's own zones, from which it may still have to withdraw.

The other rows are deleted by the very write that makes the file an original again. Left to the router, they would go one
write later, and a crash between the two would revive them.

With values of 500 bytes, uncompiled, on a busy machine. Writes are medians of 100, and the rest are single runs.

| Rows | File | Load | Write one | Overwrite the old one | Compact |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 0.5 MB | 4 ms | 5 ms | 4 ms | 16 ms |
| 200,000 | 106 MB | 1.1 s | 8 ms | 8 ms | 1.7 s |

## On real processes

`lab generate asleep W --devices 100 --fog 5 --rate 50 --seconds 120`, and then `lab replay W --deposit-s 259200`,
uncompiled, on four shared cores and city links. Each was run once.

The second run adds faults. It kills one box from 15 to 25 s, and two from 40 to 50 s. It restores one at 63 s from a copy
made at 28 s, and kills all five from 80 to 82 s.

| | No faults | Keepers killed |
| --- | --- | --- |
| Promises kept | all five | all five |
| Fleet share | 100% of 5,704 | 98.03% of 5,691 |
| The same, in the worst 5 s | 100% | 7.8%, when every box was killed |
| The same, with labelled answers as misses | 100% | 45.4% |
| Answers deposited, and superseded | 89.3%, 0 | 89.4%, 0 |
| Late receipts | 0 of 185 | 0 of 217 |
| Wait at p50 and p99 | 53, 129 ms | 53, 303 ms |

The restored box noticed its copy, and none of the eight other restarts was taken for one. Answers were back within 3 s
of the last restart, all labelled `catching_up` until the end. A box's file was 0.6 MB.

Four copies of the test with killed boxes in `tests/cluster/test_deposits.py` passed together on one core.

## Wrong guesses

- The test first looked in the boxes' files for the erased time, 44.5 s, and found it. It was in a row still in force. It now looks for the answer's tag.
- Leaving the network was taken to be enough for a suspension. Keepers answer for a phone that has left, so it now withdraws first.

## Taking a deposit back

`tests/deposits/test_real_nodes.py` plays each control online and offline, and across a restart.

| Problem | Chosen | Not chosen |
| --- | --- | --- |
| A suspension that had no receipt in 5 s was never sent again, so the deposit stood for three days. | The phone keeps its router, with an empty model and no questions, until the receipt comes. It does so again at each start. | Joining briefly every few minutes would miss the 10 s in which an online phone must be heard. |
| An app may be frozen just after an erase. | A phone's controls wait up to 2 s for the receipt, and then say until when the old answers may be served. | Waiting at a stop does nothing for a freeze. |
| A rider turns deposits off. | The node starts a new router on the same file, whose offers replace the deposits. Questions are refused for about 0.3 s. | A switch inside the router would be a second way to change its terms. |
| A phone's disk is full, and a zone must be noted before it is sent. | It removes the file's note, which takes no room, and sends. If it stops before it can write, it counts as restored. | Waiting kept the erase from the keepers. |
| A keeper's disk is full, and a withdrawn figure must go in a minute. | It overwrites the value with bytes that no reader takes. After a crash, only that zone is unsound. | Zeros would look like damage, and cost the whole file. Room held in reserve runs out. |
| A crash between the router's memory and its note looked like a restore, and cost a keeper its file. | A keeper goes by that file's own note. | Moving the memory into the file would lose what 0.6.0 left in it. |

Rows lay in their order of arrival, which put one phone's aliases side by side. A keeper now sorts its file within an hour of a write.

Turning deposits off and on again showed a fault that no simulated story had: the phone took its last live record for a deposit, and sent nothing.

## The upgrade from 0.6.0

The two releases do not link, and 0.6.0 cannot be taught to label. Its boxes vouch while they hear over a quarter of the list. So the old advice, to move half of the boxes first,
gave poor answers with no label on both sides. Now three quarters move first, which makes the rest label. The new ones label while an old one answers their pings.

`python -m bench.audit.upgrade` ran once, compiled, with four boxes and eight phones. Half-way, for 330 s, each side was asked about a road whose best expert was on the other.
All 1,280 replies were labelled. Labels ended 150 s after the last box moved, with no `init`. Its first run crashed a box as it read 0.6.0's memory, in compiled code only.

## What is left

- A box that is suspended waits only 2 s for its receipts. Its offers lapse within 250 s.
- A rider's choice of `live` is lost with the data folder. The phone then shares nothing until it is told to.
- A keeper that restarts within an hour of a write sorts its file only an hour after its next one.
- The rollback of a whole disk image is not noticed.
- Not tried: several machines, a real loss of power, and a keeper whose disk is really full. The tests cut the file short and make its writes fail.
