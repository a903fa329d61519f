# 320. After recalled phones leave, the next resting phone is sometimes not recalled

**Status:** partly fixed

**Found by:** the independent test of the routing and calendar fixes

**How it showed.** Eight resting phones share an agent that does not keep the road. The experts stop, and then each recalled phone. In 2 of 5
runs on real processes a running phone was not recalled, in one for 96 s. In the simulator, with slow keepers, it shows on 2 of 12 seeds.

**Cause.** A keeper tells only its own `checkers` to reopen. If another keeper's `Reopen` comes first, `Row.reopen` lowers `recalled` to the best
that is present. The keeper then sees no fall, and its checkers are never told.

**Fix.** Another keeper's `Reopen` no longer lowers `recalled`.

**Cost.** None.

**What failed.** Nothing. On one other seed the first phone is not recalled within 8 s, with or without that change. It was not traced.

**Test.** `tests/known/test_later_losses.py`. Its test of the first phone is expected to fail.
