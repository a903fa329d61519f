# 320. After recalled phones leave, the next resting phone is sometimes not recalled

**Status:** fixed

**Found by:** the independent test of the routing and calendar fixes

**How it showed.** Eight resting phones share an agent that does not keep the road. The experts stop, and then each recalled phone. In 2 of 5
runs on real processes a running phone was not recalled, in one for 96 s. In the simulator, with slow keepers, it shows on 2 of 12 seeds.

**Cause.** A keeper tells only its own `checkers` to reopen. If another keeper's `Reopen` comes first, `Row.reopen` lowers `recalled` to the best
that is present. The keeper then sees no fall, and its checkers are never told.

A recalled phone was also missed by questions that came through its only home. The keeper refers those back to the home, with the first six
entries of its row. Those were the six lost experts.

**Fix.** Another keeper's `Reopen` no longer lowers `recalled`. A referral names the experts that can be asked first.

**Cost.** None.

**What failed.** Nothing.

**Test.** `tests/sim/test_later_losses.py`.
