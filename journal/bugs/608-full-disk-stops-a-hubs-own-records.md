# 608. A full disk stops a hub from sending its own changes

**Status:** fixed

**Found by:** the independent test of the keepers

**How it showed.** A full box's offers lapsed, and keepers vouched for `unknown`. Its erased figures stayed in
`consensus`. A phone that had once been a hub never sent `share=False`.

**Cause.** A record waited for its row. The only way round was to disown the whole file, which would have cost a keeper
its deposits.

**Fix.** The file's note is renamed to say that only the device's own rows are behind, and the record goes. A node that
stops before it can write sweeps at its next start, and keeps what it holds for others.

**Test.** `test_a_ledger_goes_on_with_a_full_disk_and_is_then_not_trusted` in `tests/deposits/test_shelf.py`.
