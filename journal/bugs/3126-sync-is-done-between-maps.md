# 3126. `sync` is `done`, with nothing deposited, while the phone changes register

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/sync_is_done_while_it_changes_register`

**How it showed.** The first run after `ca publish --new-register` was `done` without the edition or any deposit, and asked to run in a day.

**Cause.** The phone leaves the network to take such a map, and `sync` took a missing router for nothing to do. A failed fetch and a last save that timed out counted as done too.

**Fix.** `done` needs a yes from each part. With no router only a suspended phone is done. An edition is awaited while it is being named, fetched or adopted, and a fetch that has failed is tried again at once.

**Cost.** A phone that cannot take an edition, as on a full disk, uses each run's whole budget, and asks to run every 15 minutes.

**Test.** `test_a_phone_that_is_killed_after_done_has_left_nothing_undone` and `test_a_run_whose_last_save_does_not_end_is_not_done` in `tests/deposits/test_short_runs.py`.
