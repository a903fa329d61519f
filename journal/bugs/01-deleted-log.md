# 1. Trips were acknowledged into a log that had been deleted

**Status:** fixed

**Found by:** the independent test of the store

**How it showed.** After an app copied its own store, or a reader stayed open through `erase --everything`, a
kill lost every later trip.

**Cause.** Another SQLite connection took the `-wal` for a leftover and deleted it. The node went on syncing
to the nameless file.

**Fix.** Format 4 has a rollback journal, so a commit is in the store's own file when it returns. `erase
--everything` keeps the file's inode, so an open reader shares the new store's locks. On Linux a commit also
holds a lock that closing another descriptor cannot drop (`locking.py`).

**Cost.** A new format. A reader now holds up commits: observations wait 5 s for it, and are then refused.
Elsewhere than on Linux, an app that opens its store as a plain file during a commit can still let another
program's reader undo that commit.

**What failed.** The rollback journal alone. An app that opened its store in a tight loop beside two
readers corrupted it within seconds. With the second lock, the same run kept all 2,785 trips through 25 kills.

**Test.** `tests/store/test_losses.py::test_an_app_may_copy_its_own_store_and_another_program_read_it`, and
the two after it. `reader_unlinks_log` passes on an installed build. `embedded_backup_unlocks` copies a
`-wal`, which no longer exists; it passes when it copies every file of the store.
`tests/client/test_processes.py::test_an_app_that_copies_its_store_loses_nothing_to_a_reader_and_a_kill` does that
on real processes. 0.5.0 fails it, with 1 trip of 101.
