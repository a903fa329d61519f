# 3000. A phone that restarts does not tell a keeper that missed its erase

**Status:** open

**Found by:** 5,000 fresh schedules, in `962015 --most-boxes 20 --sleep`

**How it showed.** One box of six was paused during an erase, and woke as the other five were paused. It served the erased answers 12 times, each with a label, up to 54 s after their receipt.
The promise about receipts allows that for 3 minutes. But three came over 10 s after the phone could have told it, and that is over one superseded answer in 1,000.

**Cause.** A phone keeps a withdrawal for 3 minutes after its receipt, to give to such a box ([bug 736](736-receipted-erase-is-not-retold.md)). Only its memory says until when.
This phone restarted, sent its withdrawals again, had new receipts and forgot those zones at once. Half a second later it checked in at the box that had missed them, and did not name them.

A second cause lies behind that one. A phone gives a record to a needy side no sooner than 9 s after it last sent it anywhere, and this one was killed after 7 s.

**What may mend it.** Keep each withdrawal that a start finds on the disk for 3 minutes more. That mends the story. The schedule passes only if the wait of 9 s is cut too, as to 1 s, and neither change mends it alone.
They alter what every phone sends after a restart or a cut, and were tried on nothing else, so they are not in the product.

**Test.** Expected to fail: `test_a_keeper_that_missed_an_erase_has_it_from_a_phone_that_has_restarted` in `tests/known/test_untold_changes.py`, and the schedule in `tests/known/test_fresh_schedules.py`.
