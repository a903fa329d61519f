# 918. A rollback revives an erase while another keeper is only cut off

**Status:** partly fixed

**Found by:** the project's own review of 0.7.0

**How it showed.** One of three keepers is cut off, one missed an erase, and the third has its whole disk image rolled back. The erased
answer is served again, though the erase had a receipt. Two keepers whose clocks were reset alike likewise serve a deposit after its
lease. The promise allows either only after all keepers were down.

**Cause.** A keeper that is cut off looks like one that is down.

**Fix.** It is narrowed in three ways, and [for a disk that returns after another](1207-original-disk-returns.md) in a fourth. Each disk counts its writes, and every fellow, of any zone, tells a box the highest count that
it has heard from it. A box that has fewer counts as restored. A clock that is behind its own disk adds to no majority. And once a hub
that never stopped is heard, deposits are aged by the time that the guess had lost.

**Cost.** One small row in each write. A box says nothing of its disk in its first 3 s, so the last box to return after a power cut
counts that much later.

**What failed.** Withholding sleepers' answers whenever most clocks are plainly reset was rejected on paper. Boxes with no battery
would then lose three days to each power cut that one of them does not survive.

**What is left.** Both can still happen while no hub that knows better is in reach. The boxes then have the very disks, clocks and
packets of a power cut from which one box does not return. [The
proof](../receipts.md#two-limits-where-the-promise-asks-for-more-than-any-rule-can-know) shows that the only cure is three days of
labels after each restart of two boxes in three.

**What any design must give up.** Take any run R in which this bug shows. Let S be the hubs in reach of the keeper that serves the answer. Every keeper in S has restarted, and no hub in S has a record of the erase, or of a time after the rolled-back images or the reset clocks.
In run Q nobody erases. The power fails everywhere, and S alone returns, with the disks and clocks that it has in R. Both can be true there: each image is of the moment of the failure, and the clocks are right.
S has the same inputs in both. R forbids the answer, so Q does not get it.

So a design has this bug, or withholds every sleeper after any power cut until the last keeper is back. The promises allow the second, since they never require a sleeper's answer. No proof can show more.
One sentence would end it: "A keeper that is out of reach counts as down."

**A second reader's verdict.** It holds as a trade-off if no phone in reach knows better either. The construction counts only hubs. A phone that had heard the keeper since its image, or had the erase's receipt, gives S other inputs than in Q, and could tell it.
So it does not cover every run in which the bug shows, and another design keeps the promises. The bug stays open.

**Test.** Three tests in `tests/deposits/test_forgetting.py`.
`tests/known/test_assumptions.py::test_an_erase_outlasts_one_keepers_rollback_while_another_runs_on` and
`test_reset_clocks_stretch_no_lease_while_one_keeper_runs_on` are expected to fail.
