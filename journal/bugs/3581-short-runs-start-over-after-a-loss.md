# 3581. After `ca lost`, each short run began a phone's deposit again

**Status:** fixed

**Found by:** the search for the cause of [3582](3582-short-runs-with-wiped-keepers.md)

**How it showed.** In the simulator, a phone with 62 zones had eight runs of 4 s at 96 kbit/s, and was done in none.

**Cause.** It remembered a loss only once one run had a new receipt for every zone. Until then each start distrusted them all, even those that came after the loss.

**Fix.** It also remembers when it first heard of the loss, by the hubs' clock, and later runs distrust only receipts from before then. That time is never earlier than a receipt that it held, in case the clock has gone back.

**Cost.** One more field in the phone's memory. No message changes.

**Test.** `test_short_runs_each_go_on_with_a_deposit_that_the_operator_has_given_up` in `tests/deposits/test_narrow_links.py`.
