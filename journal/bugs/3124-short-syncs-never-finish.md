# 3124. A phone that is launched for each `sync` never finishes a wide change

**Status:** fixed

**Found by:** an independent tester of 0.9.0, with `clients/short_syncs_never_finish_a_deposit`

**How it showed.** After eight runs of 5 s, keepers had 227 of 400 zones. Of 800 erased answers, 129 were still served.

**Cause.** The ledger held receipts back for 10 s while others were owed, and neither a sleep nor a stop saved them. So each launch sent the same zones.

**Fix.** A sleep and a stop save them. A run's first receipts are also saved at once, and later ones wait a quarter of the time since, so an app that is killed gets on too.

**Cost.** More writes in the first 40 s of a run that has a wide change.

**What failed.** With a wait as long as the run so far, runs of 4 s saved nothing. With a quarter of that, they stuck whenever the first receipts came late.

**Test.** `test_runs_that_are_too_short_for_it_each_keep_their_receipts` in `tests/deposits/test_narrow_links.py`.
