# 393. An expert on a slow link was given up long before the deadline

**Status:** fixed

**Found by:** a tester's lead, in the simulator

**How it showed.** With 0.45 s more delay each way, the best expert was missed by 125 of 128 questions with a deadline of 5 s. They were labelled
`expert_lost`.

**Cause.** A keeper gave up after six tries, which it spaces by the usual round trip, whatever the deadline.

**Fix.** If a waiting query has the time, the keeper waits 1.5 s in all, as it does for an idle radio. 17 of those 128 are still missed,
after 0.2 to 0.6 s, and none where the expert has one home. They were not traced. By the code, a keeper that finds its link silent sends the ask by another home, and a query
that has been there, or has no hops left, may not wait for it.

**Cost.** A question with a deadline over 1.5 s waits 1.5 s for an expert that has just died. One with a shorter deadline that joins that ask gets
the runner-up's answer only at its deadline.

**What failed.** It does not help an expert that was paused for half a second or more. That refuses the old ask as `busy`, which is worth a retry.

**Test.** `tests/sim/test_slow_experts.py`. `tests/known/test_slow_links.py` is expected to fail.

**With [deposits](../deposits.md).** An ask now stays on its link for up to 1.5 s, and is not sent by another home meanwhile.
The story that was expected to fail passes on its seven seeds, in `tests/sim/test_long_deadlines.py`.
