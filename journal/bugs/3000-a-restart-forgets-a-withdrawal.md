# 3000. A phone that restarts does not tell a keeper that missed its erase

**Status:** fixed

**Found by:** 5,000 fresh schedules, in `962015 --most-boxes 20 --sleep`

**How it showed.** One box of six was paused during an erase, and woke as the other five were paused. It served the erased answers 12 times, each with a label, up to 54 s after their receipt.
The promise about receipts allows that for 3 minutes. But three came over 10 s after the phone could have told it, and that is over one superseded answer in 1,000.

**Cause.** A phone keeps a withdrawal for 3 minutes after its receipt, to give to such a box ([bug 736](736-receipted-erase-is-not-retold.md)). Only its memory says until when.
This phone restarted, sent its withdrawals again, had new receipts and forgot those zones at once. Half a second later it checked in at the box that had missed them, and did not name them.

A second cause lies behind that one. A phone gives a record to a needy side no sooner than 9 s after it last sent it anywhere, and this one was killed after 7 s.

**Fix.** A withdrawal's row says until when it matters, by the hubs' clock, so it lasts its three minutes through any restarts. Meanwhile a needy side is given it after 1 s. Other records still wait 9 s.

**Cost.** A phone that restarts within those minutes sends the withdrawal again, and its disk names that zone until a run after them.

**What failed.** The first trial kept each withdrawal for 3 minutes from the start. A phone whose runs are all short would then never forget an erased place.

**Test.** `tests/deposits/test_retold_erases.py`, and the schedule in `tests/known/test_fresh_schedules.py`.
