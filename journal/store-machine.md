# A state machine over the real store

## The problem

The simulator runs a stand-in for the store, so no schedule ever found a bug in the real one. Its start-up had grown one rule for each story of a restore,
spread over two files that read and wrote as they decided.

## Start-up

`startup.decide` is now a pure function. It merges the wishes in the controls, the store and the stamp, and one table gives the actions for each finding.
We kept every rule: each has a test that tells its story. The stories of restores needed no new verdict for it.

## The machine

`tests/store/machine.py` plays a seeded life: observe, import again, erase by any filters, erase while storing, private areas, editions that close, split
and join roads, renumbered CSV maps, holidays, `chown`, copies, and restores of the store or of either folder. A call may meet a full disk, or run in a
forked process that is killed before a random call to the disk. After each step the rows must equal a plain list, no file may have an erased id, and every
published time must fit its own road's rows. Slices have 7 rows, so most erases take several.

It found three faults, all in erases:

| Fault | Mend |
| --- | --- |
| A missed erase's area was read on the map under which the store came back. If its road had been joined to another by then, the other's trips went too. | An erase lists its area's roads when it is given. |
| A road was split and joined again, and so had a twin of its shape. An erase of the first took both. | Shapes count only where there are no permanent ids. |
| An erase was sealed, and a kill came before the controls had it. A later restore carried it out. | A start removes such a file. |

Most of its alarms were the list's own errors. A restore over the same files keeps sealed erases, so it may rightly erase more than the backup knew of.
And a commit that a kill undid leaves its rows in free pages until the next erase.

To see what it would miss, we broke the store in six ways, and ran the 24 long lives of the tests:

| Broken | Lives that failed |
| --- | ---: |
| Every file passes for an original | 20 |
| Fingerprints find nothing | 19 |
| An erase also takes the rows that come during it | 10 |
| Roads are not withheld while an erase waits | 7 |
| Sealed erases are never opened | 4 |
| The file is not blanked | 0 |

Its stores are too small to leave copies in split pages, so blanking rests on `test_erased_observations_leave_every_file` and `test_scrub.py`. It does not
tear a commit, which `test_journal.py` does, and its phones hide no ends.

## Fresh seeds of the winding road

Five fresh lives of 80 steps in `tests.store.winding` failed, and none for a fault of the store.

| Seed | Cause | The test |
| --- | --- | --- |
| 710001, 710008 | A context caps its published and its waiting trips apart, so it held one more than a fresh store. | Now compares what it would keep |
| 711033 | An erase took the turns into its place (1121), and the list kept them. | Now takes them too |
| 711043 | A new leg changed one earlier time on a joined road, and the cell rightly waits for a whole step. | Still fails |
| 711038 | `map build` gave no successors to a CSV's road of 2,300 m that was joined to one of 100 m. An erase then spared a set-aside trip that lies far from its area. | Still fails |
