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

## What is left

- A suspension that gets no receipt in 5 s is not sent again. The status gives `shared_until`, a whole lease from then or from the node's start.
- A node that is stopped just after an erase does not wait for the receipt. It withdraws at its next start.
- Setting `deposit_s` back to 0 withdraws nothing, and leaves the file. `live` is a setting, and not yet a rider's switch.
- The router can give the reason `upgrade_required`, which the client does not know.
- A keeper whose disk is full keeps a withdrawn figure there until it can write the withdrawal.
- A crash between writing the router's memory and its note counts as a restore, so that keeper drops a sound file.
- A restored phone knows only the zones of its backup. The rollback of a whole disk image is not noticed.
- Packed devices have no disks, so the lab refuses deposits for them.
- Not tried: mobile links on real processes, several machines, a real loss of power and a really full disk. The tests cut the file short and make its sync fail.
